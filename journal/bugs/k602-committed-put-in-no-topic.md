# A committed put was in no topic

**Found by** a model, as a tester of real processes.

**Symptom.** A transaction that was ordered after a deletion and a new creation committed, and its put was dropped.

**Cause.** The deletion waited for claims that name the partition, but claims name its keys. The decision then found another partition id.

**Fix.** `ChannelChanges` matches the keys and feeds of a claim by their partition, for deletions and creations. Only the leader decides that, so it holds in version 4 too.

**Cost.** Both wait while the coordinator of such a transaction is lost, as they do for a channel.

**Test.** `TopicLifecycleTest.aDeletionWaitsForTheClaimsOnItsKeys` and `aCreationWaitsForAClaimThatFoundNoPartition`. `SequencingChecker` fails a seed in which a decision finds another partition than its claim did.
