# A spare WAL segment stopped a full server at every start

Found by a model that wrote none of the code, testing disks. Fixed in part.

**Symptom.** A server whose 128 shards had outgrown its disk caught up until the limit. Its checkpoints then took the rest, and it exited in `prepareSpareSegment`, also at each restart.

**Cause.** The spare segment was created without a check of the free space, and uncommitted entries always passed.

**Fix.** The WAL leaves out a spare segment that does not fit. A follower drops entries that need such a file, which keeps the last segment for votes and other small records.

**Failed attempt.** With only the second change, the server still exited in 2 of 3 runs.

**Open.** Checkpoints can still use nearly all the space. The server then stays behind, deletions do not reach it, and its shards refuse new data until it gets space or is stopped.
A write that finds no room in the last segment still stops it. Keeping a segment free of checkpoints was not tried: only a checkpoint frees the space of deleted objects.

**Tests.** `NodeStorageTest.createsASpareSegmentOnlyIfItFits` failed without the fix. `RebuildCapacityTest.entriesThatFitInTheWalReachAnAlmostFullDisk` is expected to fail.
