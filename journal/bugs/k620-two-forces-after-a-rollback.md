# Two runs of `force` after a rollback shared an id

**Found by** a model, reading the project's journal. Reproduced in the simulator.

**Symptom.** Two commands only ended a wait, with one link epoch and one range of terms. A full `force` continued from the second history.
When the first returned, it became an unchosen file, although no operator had chosen against it.

**Cause.** The id of such a command is its link epoch and its range, so the forced group seemed to descend from both.

**Fix.** A `Lineage` also has a *commit id* for each skip: a hash of the skip's id, and 32 bits of the random term id of its first committed entry.
A forced group inherits those. It includes another history only if they agree, where both know one. Release 0.4.0 treats them as further opaque ids, so this needs no version.

**Test.** Both cases of `ForceLineageTest.forceDoesNotReplaceAnotherEndedWaitWithTheSameTerms` failed without the fix.

**Cost.** Up to one more id per predecessor in a forced membership. A copy that knows no commit after its skip, or a quarantine whose snapshot precedes it, is compared as before.

## Open: a paused server remembers the erased run

A rolled-back server quarantines its files when a peer that was only paused reports the run that the rollback erased. The shard then stops with two histories, and loses nothing.
`LostWritesTest.laterOfTwoForcesKeepsServingIfAnObserverOfTheRollbackResumes` is still expected to fail.

**Failed attempt.** The server ignored that report if an operator had ended the wait of each of its replicas in the present boot. That test passed. But if the earlier history had the higher terms,
the paused server's route replaced the leader's on every node. The shard then had a leader that no client could reach and that `force` would not touch, which is worse than the documented stop.
A restart between the command and the report also defeats the rule. A fix needs routes that name their history, and a durable record of the boot in which the loss was accepted.
