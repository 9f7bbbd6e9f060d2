# Killed clients made a majority of the servers exit

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** With atoms of 530 KB at 85% of `max-state-size`, three or four clients that were killed with swaps in flight
exhausted the heaps.

**Cause.** The results of silent clients left their pool until the state was at 125% of its limit, and the pools of all leaders
then filled again. Such values also took twice their size (k251).

**Fix.** Results stay in their pool during any shortage of heap. Alone, that made every call on a large object time out,
deletions too, because it waited for releases that never came. So once absent clients fill the pool, calls run, and only those with
large results are refused.

A related allowance had no ceiling: each channel with a taker
accepted one put of up to 4 MiB in a shortage. From 125%, a channel may hold only 4 KiB with the new value,
the size below which no holder is limited. Refusing all puts would stop every worker that puts its result before it acknowledges.

**Test.** `LeaderMemoryTest.resultsOfExitedClientsStayInThePoolDuringAShortage`, `exitedClientsBlockOnlyLargeResultsDuringAShortage` and
`ChannelBackPressureTest.criticalShortageOfHeapAdmitsNoLargePut`. All failed without the fix.

**Cost.** If the results of killed clients fill both the state and their pool, calls with results of over 96 KiB are refused until
those sessions expire. Expiring them early would lose outcomes (k20). From 125%, workers wait to put results of 4 KiB or more.
