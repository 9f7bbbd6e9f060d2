# A returning server's old usage deleted values

**Found by** a model, as a tester of real processes.

**Symptom.** At 45% of the budget, a topic kept 2 of 1,550 values.

**Cause.** The node judged its pressure by its own applied state, however old. Each leader then deleted a segment of every partition at each check, which could not lower that figure.

**Fix.** A node publishes only its limit. The leaders compare it with their own current sizes. See [the design](../early-deletion.md).

**Cost.** A small message beside each pong. Puts can still be refused until that server has caught up.

**Test.** `EarlyDeletionTest.outdatedUsageOfAReturningServerDeletesNothing`, and the simulator's `EvictionChecker`, failed without the fix.
