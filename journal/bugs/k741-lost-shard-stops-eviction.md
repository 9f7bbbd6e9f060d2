# A lost shard stopped puts on healthy ones

**Found by** a model, as a tester of real processes. Release 0.4.0 does not have it.

**Symptom.** With two of five servers down, a topic without subscriptions on a healthy shard refused 252 of 500 puts, and all later ones.

**Cause.** A shard without a leader sends no offer, and counted as empty. Its surviving replica still filled the node's budget.

**Fix.** After 4 s without a live majority, `TopicReports` subtracts the size of that replica from the node's limit. It also removes the shard from the limit, so that the first offer after its return cannot count twice. A quota, which refused 301 of 500 puts, has no such measurement. It admits writes against the values that it would evict, up to the unmeasured usage.

**Cost.** During such an outage, healthy shards lose values that are newer than those of the lost shard, and acknowledged values can exceed a quota by its share.

**Test.** `LostShardEvictionTest` and `QuotaEvictionTest.putsContinueBesideALostShard` failed without the fix.
