# Moves and restores ignored the topic budget

**Found by** a model, as a tester of real processes.

**Symptom.** After `node add` of a smaller server, half of the values were deleted, or puts failed. A restore onto small servers deleted all values, or filled the disk (K645).

**Cause.** The planner filled 7/8 of a disk, although eviction starts at 68% of it, and ignored `max-topic-size`. A restore checked only the heap.

**Fix.** The planner gets each node's budget, and keeps every move below the eviction. A restore first sends `CheckDisk` to each server. See [the design](../early-deletion.md).

**Cost.** A repair or a drain waits for room, also in a cluster that is at its budget all the time. A restore checks disks only if all servers support version 5.

**Test.** `EarlyDeletionTest.addedServerGetsOnlyTheReplicasThatItsBudgetTakes` failed without the fix. `BackupCommandTest.restoreRefusesAServerThatIsTooSmallForTheTopics` covers the restore, and was not run without it.
