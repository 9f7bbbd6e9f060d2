# Many small deleted backlogs kept a cluster from restarting

**Found by** a model that wrote none of the code, testing the fixes of watches and limits.

**Symptom.** After 64 shards had each filled a tenth of the limit and deleted it, servers ran out of heap at their start.

**Cause.** A load ended before the cached tail of the log, which held the deletion, and the next loads started before that
tail was applied. No single shard had shrunk enough for a checkpoint.

**Fix.** The load at a start includes every entry that is known to be committed, and checkpoints go by the sum over all
shards.

**Test.** `ReplicaStateTest` and the case with 16 shards of `ResourceExhaustionTest.checkpointsAShardThatHasShrunk`. Each
failed without its half of the fix.
