# The index of the log exhausted a small heap

**Found by** a model that reran the script of k75.

**Symptom.** On heaps of 256 MiB, refused workers requeued their tasks for over two minutes. The state stayed at 125% of its
limit, but servers exited with an `OutOfMemoryError` in `RaftLog.append`, or while reloading a replica.

**Cause.** `RaftLog` keeps the position of every entry of the WAL in one array, which no pool counts. The requeues logged about
30,000 small entries a second, and the WAL grew beyond 700 MiB whatever the heap. The array reached about 33 MB, and growing it
needs another 50 MB of contiguous regions. With the regions of 16 MiB (k251), both of two runs failed. With 1 MiB, neither did.

**Fix.** The default of `min-wal-size` is at most half of the heap. Four of four runs then passed, one with repeated pauses of the leader.

**Test.** `ServerConfigurationTest.limitsTheDefaultWalSizeToHalfOfTheHeap`, which failed without the fix. It checks the default,
not the use of the heap.

**Cost.** Heaps below 1 GiB take more snapshots, and keep less log for a slow follower.

**Second fix.** The array still grew with an explicit `min-wal-size`, a large state or a slow follower. `WalCompactor` now also
limits the WAL by its number of entries, as it does by the free disk. Forgetting positions while keeping their records was
rejected, because a restart indexes the whole WAL again. `WalBudgetTest.holdsNoMoreEntriesThanTheHeapCanIndex` failed without
this. It costs more snapshots when entries are small.
