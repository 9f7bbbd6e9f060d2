# `force` preferred a diverged replica, and deleted the running one

**Replaced.** [`force` is final](../final-force.md), and no clock chooses a history.

Found by a model that wrote none of the code, testing operations.

**Symptom.** A rollback had undone one `force`, a second followed, and the server with the first history returned as diverged. After one more server was lost,
`force` continued from the diverged replica, and deleted all writes since the second command from an intact server.

**Cause.** `ForcedRecovery` ordered copies by term. The order of two such histories' terms depends on the time of day.

**Fix.** A `Survivor` has its history id, and a diverged copy is no candidate while a copy of another history runs. The plan says if its source is diverged,
and which diverged replicas it discards. Preferring every running copy was rejected: it can be a rolled-back prefix of the diverged one.

**Limits.** If neither history had a running majority when they met, no file shows which is the later. The plan then continues from the one that `status` does not list.
Quarantines are still ordered by term.

**Cost.** `Survivor` has another field.

**Test.** `ForceOutcomeTest.continuesFromTheRunningReplicaIfAnotherHistoryHasHigherTerms`, which failed without the fix.
