# A `force` after a rollback reused the terms of an earlier one

Found by a model that wrote none of the code, testing recovery and limits. A disk was rolled back to before one `force` and took part in another. A server returned with the first history, was elected, and overwrote the second.

- **Cause.** Both commands chose one link epoch and skipped a constant number of terms, so neither history showed a skip relative to the other.
- **Fix.** The time of the command selects one of 1,000 ranges of terms (`TermSkip`). On a shard that was ever forced, a replica also asks the leader before it fetches any snapshot, which covers two commands with one range.
- **Tests.** `LostWritesTest.laterOfTwoForcesWithOneEpochKeepsServing` and `bothHistoriesAreKeptIfTheLaterForceHasLowerTerms`; both failed without the fix.
- **Cost.** One round trip before such a snapshot transfer.
- **Open.** A term has too few free bits for a time, so the ranges repeat every 4,000 s. If the earlier history has the higher range, its server is elected, the others diverge and keep their data, and the shard stops (`laterOfTwoForcesWithOneEpochKeepsServingWithLowerTerms`, expected to fail).
  By the code, a conflict can still go unnoticed if both commands select one range, and either the histories also use the same term or the only conflicting write follows the saved commit index. Neither has a test.
