# One deletion of a topic also deleted its successor

**Found by** a model, as a tester of real processes.

**Symptom.** A producer saw the deletion, created the topic again, and lost puts that were confirmed afterwards.

**Cause.** The client deleted the partitions, the descriptor, and the partitions again.

**Fix.** From version 5 on, the descriptor's shard is the [coordinator](../topic-coordination.md) of the deletion, and an opening waits for its end. A request to delete a partition of an existing topic does nothing. In version 4 the client omits the second deletion, which narrows the race and does not close it.

**Cost.** One round between shards for each deletion.

**Test.** `TopicLifecycleTest.theLastStepOfADeletionLeavesANewerTopic`, `TopicProcedureTest`, and the simulator's `RecreatedTopic`.
