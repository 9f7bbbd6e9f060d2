# A `force` after a rollback reused the terms of an earlier one

**Replaced in part.** [`force` is final](../final-force.md), and no clock chooses a history.

Found by a model that wrote none of the code, testing recovery and limits. A disk was rolled back to before one `force` and took part in another. A server returned with the first history, was elected, and overwrote the second.

- **Cause.** Both commands chose one link epoch and skipped a constant number of terms, so neither history showed a skip relative to the other.
- **Fix.** The time of the command selects one of 1,000 ranges of terms (`TermSkip`). On a shard that was ever forced, a replica also asks the leader before it fetches any snapshot, which covers two commands with one range.
- **Tests.** `LostWritesTest.laterOfTwoForcesWithOneEpochKeepsServing` and `bothHistoriesAreKeptIfTheLaterForceHasLowerTerms`; both failed without the fix.
- **Cost.** One round trip before such a snapshot transfer.

## Two commands with one range

The ranges repeat every 4,000 s, so 1 pair of commands in 1,000 shares one. A history could then be lost in two ways. Both tests are in `LostWritesTest`, and failed without the fix.

| Loss | Fix | Test |
|---|---|---|
| Both histories also used one term, so Raft joined the logs | Replication compares the [term ids](k45-client-proves-rollback.md#a-repeated-term). On a shard that was ever forced, a removed replica asks the leader even if it has a commit of the current term | `bothHistoriesAreKeptIfTwoForcesElectTheSameTerm` |
| The returning server had saved no commit since its `force`, so its entries looked superseded | It asks the leader, which must have its first entry after the skipped terms | `replicaIsKeptIfItSavedNoCommitSinceAForceWhoseRangeIsRepeated` |

The cost: if the first leader after a `force` fails before any peer has its first entry, and another is elected, it can be listed as diverged on its return.

## The earlier history has the higher terms

Its server was then elected, the others diverged, and the shard stopped. No file shows which command was the later, so that was first left open.
A model that wrote none of the code proposed to send an id of the `force`, and to ignore the terms and logs of another id.

- **Fix.** The id is the first committed term of the last link epoch (`ForkDetector`). The log already has it, so no file changes. A random id per command was rejected:
  two commands can both lead to one history, whereas two different ids of this kind prove different commits.
  Raft messages and gate reports carry the id. A replica drops the messages of another id with the same link epoch. Its gate ignores such reports while its own history has a live majority.
  A replica whose history is a minority of all voters diverges.
- **Failed attempt.** Messages were at first dropped only by a live majority. If one of its servers was down at the return, the other voted and diverged, and the shard stayed stopped.
  Now that replica is listed as diverged only until its majority is back.
- **Cost.** One more number in each Raft message.
- **Tests.** `laterOfTwoForcesWithOneEpochKeepsServingWithLowerTerms` failed without the fix, and `majorityWithLowerTermsResumesIfOneOfItWasDownAtTheReturn` with the first attempt.
  `majorityWithLowerTermsKeepsServingAfterRestarts` covers the gate. `shardWaitsForAnOperatorIfTheLaterForceHasLowerTerms` had required the stop with all servers running.
  It now requires it, and the documented procedure, while each history has one running voter.

## What remains open

If the returning server was only paused or cut off, it remembers the run that the rollback erased. The rolled-back server then quarantines its files, whichever history has the higher terms.
Each history is left with one voter, so the shard stops and keeps both. To ignore that witness would need proof that the operator accepted the loss on every shard of the disk, which no file records.
`laterOfTwoForcesKeepsServingIfAWitnessOfTheRollbackResumes` is expected to fail, and `bothHistoriesAreKeptIfAWitnessOfTheRollbackResumes` requires that nothing is lost.

By the code, the shard can also still stop if the ids cannot differ: both commands elected the same first term, or over 1,024 terms have followed one.
