# `force` reverted or revived moved keys silently

**Found by** a model, reading the journal, and by a model as tester.

**Symptom.** After `force --allow-empty` of a pool, a ref of a healthy shard was 58 after 49,095 increments. After that of a home, a deleted atom existed again.

**Cause.** A home's copy was refreshed only for reads, and the plan knew nothing of moves. An empty home accepted every return that a pool had retained.

**Fix.** The plan compares each home's moves with each pool's keys, and names those that lose writes. A pool sends each changed key home about every 2 s (`CopyUpdater`).
An empty home is marked, and its leader logs a repeated return without the object, so the return still outranks an older adoption. Only leaders decide these, so they need no version.

**Test.** `ForceCommandTest.planNamesTheKeyOfAWorkingShardThatALostPoolHas` and `RecoveredMoveTest.emptyHomeKeepsOnlyAKeyThatAPoolStillOwns` failed without the fix, and so did `keyOfAnEmptyPoolKeepsAllButItsLastWrites` without the updates.

**Cost.** Two small log commands per changed moved key every 2 s. A return that was in flight when its home lost all copies is lost with the home.
