# A replacement was ready without the replicas that did not fit

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** `/readyz` gave 200 with 5 of 8 replicas. Stopping the next server left three shards without a leader.

**Cause.** The planner removes the learners that do not fit, and readiness ignored shards of which the node is no member.

**Fix.** Shards with too few members count as rebuilding on each node that is in none of them. No membership records which node lost
a replica. Counting each such shard on all its non-members was rejected: one small server could make every server of a large cluster unready.

**Test.** `RebuildCapacityTest.replacementReportsTheReplicasThatItCannotRebuild`, which failed without the fix.

**Cost.** While a lost replica fits nowhere, other servers that have none of those shards are unready too.

## Two servers that lost replicas

If a second server lost replicas, each could be in a shard that the other lost, and both were ready. A model found that by reading the fix.

**Fix.** A shard with too few members also counts on its former members. A server knows that from the routes that it has seen, from its tombstone,
or from the first placement. It forgets it on seeing the shard complete on other nodes. A record in the membership would have changed every log entry that has one.

**Test.** `RebuildCapacityTest.twoServersThatLostDifferentReplicasBothReportThem`, which failed without the fix.

**Cost.** A server that restarts while a shard lacks a member is unready if it ever had that shard, even if the replica had only moved away.
