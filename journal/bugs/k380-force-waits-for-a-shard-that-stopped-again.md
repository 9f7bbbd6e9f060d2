# `force` waited two minutes for a stopped shard that had stopped again

**Found by** a model that wrote none of the code, reading it while testing operations. It was not shown on real servers.

**Cause.** `force` ignored every loss on a shard that had stopped before the command, because replicas report the accepted loss for a moment longer.

**Fix.** On such a shard a loss counts if the replica's term has the command's epoch. The accepted loss cannot stop that replica again.

**Test.** `ForceOutcomeTest.failsIfAStoppedShardStopsAgainInTheForcedEpoch` failed without the fix.

**Cost.** None.
