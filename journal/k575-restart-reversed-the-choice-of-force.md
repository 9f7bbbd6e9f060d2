# A restart of a diverged server reversed the choice of `force`

Found by a model that wrote none of the code, testing disks.

**Symptom.** One server was diverged, and one of the two that served was lost. After the diverged one restarted, `status` listed the other instead, and `force` discarded the history that had served.

**Cause.** That a replica has diverged is only in memory. Without a running majority, the order of the history ids decides which one is listed, and that order is arbitrary.

**Fix.** Such a replica reports itself as `UNRESOLVED`. `force` refuses while a replica of the other history runs, so the operator chooses by stopping servers.
Storing the verdict was not tried: it changes the disk format, and does not cover two histories that never had one.

**Cost.** The refusal covers the whole command. `status` may still list the history that served.

**Test.** `ForceOutcomeTest.refusesToChooseBetweenTwoHistoriesWithoutAMajority` failed without the refusal.
