# An unloaded replica pins the WAL

**Found by** the model that fixed k330, looking for the same mistake elsewhere.

**Symptom.** A single server restarted with a heap too small for one of its two shards. Writes to the other made the WAL grow
to 40 MB, with a `min-wal-size` of 256 KiB.

**Cause.** An unloaded replica can neither write a snapshot nor copy its entries, so its oldest record stays. With three
replicas the WAL stayed within the bound.

**Fix.** The checkpoint of an unloaded replica reads the entries after its snapshot from the WAL, and appends them again as a sequence of copies.

- It holds one batch of about 1 MiB at a time, and waits for its sync. The sequence stays incomplete, and so has no effect, if the log changes meanwhile.
- The originals stay pinned until the last copy is durable.
- Each batch is followed by the commit index, so a restart does not keep the copies in its heap. That had ruled out this fix at first.
- A first pass only measures the entries. Their size then counts as that of the state, for the WAL's budget and the check of free space.

**Cost.** The entries are written again after each restart, and whenever the WAL has grown by half its budget. The server keeps disk space free for that, as for a snapshot.

**Tests.** `WalBudgetTest.unloadedReplicaDoesNotPinTheWal` and `WalReplayTest.committedCopiesAreNotCached` failed without the fix.
`unloadedReplicaKeepsItsWritesThroughPowerLossesDuringCopies` interrupts the copies, and requires that an idle server stops copying.
