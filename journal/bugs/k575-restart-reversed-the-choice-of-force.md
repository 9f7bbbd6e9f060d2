# A restart of a diverged server reversed the choice of `force`

**Replaced.** [`force` is final](../final-force.md), and no clock chooses a history.

Found by a model that wrote none of the code, testing disks.

**Symptom.** One server was diverged, and one of the two that served was lost. After the diverged one restarted, `status` listed the other instead, and `force` discarded the history that had served.

**Cause.** That a replica has diverged is only in memory. Without a running majority, the order of the history ids decides which one is listed, and that order is arbitrary.

**Fix.** Such a replica reports itself as `UNRESOLVED`. `force` refuses while a replica of the other history runs, so the operator chooses by stopping servers.
That first version missed a restart of both servers, whose replicas both report `RUNNING` until they exchange Raft messages. It also refused beside a running majority.
The plan now compares the history ids itself: it refuses two histories if neither copy is `DIVERGED` and neither has a running majority. An `UNRESOLVED` copy supersedes a `DIVERGED` one of another history.
Storing the verdict was not tried: it changes the disk format, and does not cover two histories that never had one.

**Cost.** The refusal covers the whole command. `status` may still list the history that served.
The stopped server can take the majority from shards with one history, and the next plan can then include them.

**Test.** `ForceOutcomeTest.refusesToChooseBetweenTwoHistoriesWithoutAMajority` failed without the refusal.
`refusesToChooseBetweenRestartedReplicasThatHaveNotComparedTheirHistories`, `acceptsAnUnresolvedReplicaBesideARunningMajority` and `prefersAnUnresolvedReplicaToADivergedOneWithHigherTerms` failed with the first version.

**Quarantines.** A tester then found that a diverged replica was preferred, by its terms, to a quarantine with the only copy of the history that served. A quarantine has no history id,
so the plan refuses that choice between two servers. `refusesADivergedReplicaBesideTheQuarantineOfAnotherNode` failed without that.
