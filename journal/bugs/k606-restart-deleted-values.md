# A restart deleted values of a topic

**Found by** a model, as a tester of real processes.

**Symptom.** At 71% of the budget, a graceful restart deleted 10% to 40% of a topic.

**Cause.** A replica reads the sizes of its files lazily, so the node's budget was too low for a tick. Leaders deleted on that one sample.

**Fix.** `DiskSurvey` measures the files themselves. A value goes only by the largest of at least seven samples. See [the design](../early-deletion.md).

**Cost.** From half of the budget on, a node reads the sizes of its files up to five times a second. Eviction starts 1.4 s after that point at the earliest.

**Test.** `EarlyDeletionTest.restartThatLoadsItsReplicasSlowlyDeletesNothing` failed without the fix.
