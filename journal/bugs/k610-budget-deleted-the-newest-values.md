# A busy topic cost a quiet one its history

**Found by** a model, as a tester of real processes.

**Symptom.** At 85% of the budget, a quiet topic kept 27 of 400 values while a busy one kept 110 MiB of older ones.

**Cause.** Each check deleted the first segment of every partition.

**Fix.** Leaders exchange the ages and sizes of their deletable segments, and delete in that order, across all shards. See [the design](../early-deletion.md).

**Cost.** Near a limit, each leader sorts its segments at each check. A segment still goes whole.

**Test.** `EarlyDeletionTest.onlyTheOldestValuesGoAndOnlyTheExcess`, and the simulator's `EvictionChecker`, failed without the fix.
