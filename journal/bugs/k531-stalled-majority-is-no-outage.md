# Stalled disks of a majority were not reported as an outage

Found by a model that wrote none of the code, testing operations.

**Symptom.** All 120 swaps failed, `status` had only warnings, and no critical alert could fire.

**Cause.** A node with a stalled disk answers heartbeats, so its shards keep their leaders. `ProblemFinder` always made a stalled disk a warning,
and `NodeView` counted a voter as live if its node answered pings.

**Fix.** A node's status lists the live nodes that are stalled or stopping. A led shard is stalled if it has such a voter, and its other
caught-up voters are no majority (`NodeHealth.isShardStalled`). `status` then reports an outage, and `shards_stalled` fires the critical alert `LockstepShardStalled`.
`shards_under_replicated` counts voters by the same rule, so it also covers diverged replicas.
An alert on uncommitted entries without a commit was rejected: the metrics are per server, so one working shard would hide the others.

**Cost.** `NodeStatus` has another field. `shards_under_replicated` also counts shards whose voter is catching up.

**Tests.** `StatusReportTest.stalledDisksOfAMajorityAreAnOutage`, which failed without the fix, `StalledFollowerTest.shardsAreReportedAsStalledWhileTheirWritesWait`, and the cases of `alerts-test.yml`.
