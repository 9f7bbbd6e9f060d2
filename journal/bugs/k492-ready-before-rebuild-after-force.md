# Replacements were ready too early after a force

**Replaced in part.** `force` now [records the lost nodes](../final-force.md#lost-nodes).

Found by a model that wrote none of the code, testing operations. Fixed in part.

**Symptom.** One passed `/readyz` with 6 of 64 replicas. Three of six runs showed a missing replica.

**Cause.** `StatusCollector` counted shards with too few members only on a node that was in none of them.
The fix of k368 added the former members, and three runs of the case then passed. But an empty node knows only the first placement,
so it did not count the shards that it had got later: 23 of 32 in the test.

**Fix.** A node on its first boot assumes that it may have lost each shard, until it sees that shard complete on other nodes.
If there are no more active nodes than replicas per shard, each of them counts every shard that lacks it.

**Cost.** A new node that joins while a shard lacks a member is unready until that shard is complete, also if the replica fits nowhere.

**Open.** In a larger cluster, a restart during the rebuild forgets that assumption. Making it at every start would leave all servers unready after a rolling restart
while one replica fits nowhere. An exact answer needs a record in the membership.

**Tests.** `ForcedRebuildTest`. Its two cases with six nodes failed without the fix, and the open case is expected to fail.
Sampling the status during a rebuild did not show the bug, because the learners made up for the uncounted shards. The test holds the transfers instead.
