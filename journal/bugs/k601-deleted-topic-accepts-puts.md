# A deleted topic accepted puts

**Found by** a model, as a tester of real processes.

**Symptom.** After a change of the partition count, puts through an old handle returned true and reached nobody.

**Cause.** A delayed opening created the old partitions again, and its refusal skipped the cleanup.

**Fix.** From version 5 on, only the [coordinator](../topic-coordination.md) creates a partition. In version 4 the client also cleans up after that refusal.

**Cost.** Two rounds between shards for each creation.

**Test.** `TopicLifecycleTest.aDelayedOpeningCreatesNoPartitionOfADeletedTopic` and `TopicProcedureTest`.
