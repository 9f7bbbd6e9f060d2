# A new topic kept the old size limit

**Found by** a model, as a tester of real processes.

**Symptom.** A topic without `:max-bytes` dropped unacknowledged values.

**Cause.** A delayed opening created partitions with the deleted topic's settings, and the next creation accepted them.

**Fix.** From version 5 on, partitions get their settings from the [coordinator](../topic-coordination.md). An opening also raises the limits of a partition that version 4 left with smaller ones. In version 4 the client confirms the descriptor with the settings of its partitions, which narrows the race.

**Cost.** An opening asks the descriptor once for each partition.

**Test.** `TopicLifecycleTest.aDelayedOpeningLeavesNoOldSizeLimit`.
