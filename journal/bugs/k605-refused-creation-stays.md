# A refused topic or subscription stayed on some partitions

**Found by** a model, as a tester of real processes.

**Symptom.** A refused topic filled the shards and could not be deleted. A refused subscription retained values for good.

**Cause.** Each partition checked its limit alone, and nothing undid the others.

**Fix.** From version 5 on, the [coordinator](../topic-coordination.md) reserves all partitions before it creates one, and partition 0 alone admits a subscription. In version 4 the client asks partition 0 first, and reports a later refusal as `outcome-unknown`. A topic that version 4 has refused can be opened and deleted after `finalize`.

**Cost.** A subscription takes one more round trip.

**Test.** `TopicLifecycleTest.aRefusedCreationLeavesNothing`, `aRefusedSubscriptionIsOnNoPartition` and `TopicProcedureTest`.
