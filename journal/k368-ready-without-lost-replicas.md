# A replacement was ready without the replicas that did not fit

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** `/readyz` gave 200 with 5 of 8 replicas. Stopping the next server left three shards without a leader.

**Cause.** The planner removes the learners that do not fit, and readiness ignored shards of which the node is no member.

**Fix.** Shards with too few members count as rebuilding on each node that is in none of them. No membership records which node lost
a replica. Counting each such shard on all its non-members was rejected: one small server could make every server of a large cluster unready.

**Test.** `RebuildCapacityTest.replacementReportsTheReplicasThatItCannotRebuild`, which failed without the fix.

**Cost.** While a lost replica fits nowhere, other servers that have none of those shards are unready too.

**Limit.** If a second server loses replicas although the first is still unready, each can be in a shard that the other lost, and both are ready. `status` reports it.
