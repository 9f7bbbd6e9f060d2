# Killed clients made a majority of the servers exit

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** With atoms of 530 KB at 85% of `max-state-size`, three or four clients that were killed with swaps in flight
exhausted the heaps.

**Cause.** The results of silent clients left their pool until the state was at 125% of its limit, and the pools of all leaders
then filled again. Such values also took twice their size (k251).

**Fix.** Results stay in their pool during any shortage of heap. A related allowance had no ceiling: each channel with a taker
accepted one put of up to 4 MiB in a shortage. From 125%, the value itself must fit in the channel's 64 KiB.

**Test.** `LeaderMemoryTest.resultsOfExitedClientsStayInThePoolDuringAShortage` and
`ChannelBackPressureTest.criticalShortageOfHeapAdmitsNoLargePut`. Both failed without the fix.

**Cost.** If the results of killed clients fill both the state and their pool, calls on objects of over 96 KiB wait until
those sessions expire. Expiring them early would lose outcomes (k20).
