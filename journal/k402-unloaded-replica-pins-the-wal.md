# An unloaded replica pins the WAL

**Found by** the model that fixed k330, looking for the same mistake elsewhere.

**Symptom.** A single server restarted with a heap too small for one of its two shards. Writes to the other made the WAL grow
to 40 MB, with a `min-wal-size` of 256 KiB.

**Cause.** An unloaded replica can neither write a snapshot nor copy its entries, so its oldest record stays. With three
replicas the WAL stayed within the bound.

**Fix.** Open, and not attempted. Copying the entries from the disk would free their records, but a restart keeps all copied
entries in a heap that is already full. The server warns that the heap must be enlarged.

**Test.** `WalBudgetTest.unloadedReplicaDoesNotPinTheWal` is expected to fail.
