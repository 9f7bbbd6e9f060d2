# Beside one lost shard, a new client could open no topic

**Found by** a model, as a tester of real processes.

**Symptom.** `lsa/topic` and `lsa/subscribe` timed out although the topic and the subscription existed.

**Cause.** Each call sent a creation to every partition, and waited for all.

**Fix.** From version 5 on, the answer of the [coordinator](../topic-coordination.md) proves that all parts exist, so the client skips the shards that its gateway reports as lost. If partition 0 is lost, the other feeds prove that the subscription exists.

**Cost.** The descriptor's shard is still needed, because only it knows the partition count. A put without a key can still draw a lost partition.

**Test.** `TopicProcedureTest`.
