# A `force` after a rollback reused the terms of an earlier one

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

## Why the shard may stop

If the earlier history has the higher terms, its server is elected, the others diverge and keep their data, and the shard stops. That is unchanged.
Each history has acknowledged writes that the other lacks, and an operator approved each, so to serve either hides writes. No file shows which command was the later:
the rollback erased the only record that both could have shared, and a term has too few free bits for a time. The stop gives no wrong answer and deletes nothing.

The running majority could be preferred, as it is when its terms are higher. That was not built. The recovery gate would have to ignore the most recent
reported log, which is its defence against rollbacks, and a paused server returns without passing the gate.

`laterOfTwoForcesWithOneEpochKeepsServingWithLowerTerms` shows the open bug, and is expected to fail.
`shardWaitsForAnOperatorIfTheLaterForceHasLowerTerms` requires the stop, and that the documented procedure then restores every write of the later history.

**Review.** A model that wrote none of the code does not consider the remainder impossible to fix. Its design, not built:
send a random id of the `force` in votes, appends and gate reports, and ignore the terms and logs of another id.
