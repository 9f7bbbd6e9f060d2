# `/readyz` succeeds on a replacement that lacks replicas

Open. Found by a model that wrote none of the code, testing the operator's tools. An empty replacement with a lower `max-state-size` answered 200 with 5 of 8 replicas.

- **Cause.** The planner removes the learners that do not fit, and `StatusCollector` counts only shards of which the node is a member.
- **Not built.** Counting every shard with too few voters would also fail the probes of servers that lost nothing. `status` reports the state correctly.
- **Test.** `RebuildCapacityTest.replacementReportsTheReplicasThatItCannotRebuild` is expected to fail.
