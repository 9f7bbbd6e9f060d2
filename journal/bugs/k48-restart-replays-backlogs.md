# An empty cluster could not restart

**Found by** a model that wrote none of the code, testing limits.

**Symptom.** After eight jobs had each filled and deleted a channel, every server ran out of heap at every start.

**Cause.** Shards replayed their logs on eight threads, so peaks from different times added up. A small value takes 13 times
more heap than log, so no checkpoint was due.

**Fix.** A shard that has shrunk by an eighth of `max-state-size` since its snapshot is checkpointed. That does not help a
directory that is already in this state, so a load that passes a sixteenth of the limit is given up and repeated on a serial
executor. Admitting loads by an estimate was rejected, because the size of a log says little about its peak.

**Test.** `ReplicaStateTest` and `ResourceExhaustionTest.checkpointsAShardThatHasShrunk`. Each failed without its half of the
fix.

**Cost.** Large shards load one at a time, so a restart with few, large shards is slower.
