# Copies of committed entries stayed in an idle WAL

**Found by** the simulator, with seed 9133 at dac50a2.

**Symptom.** An idle node kept 204,800 bytes of WAL, above the bound of 196,608.

**Cause.** `WalCompactor` does not count entries that a checkpoint would only append again. `TailCopier` reported its last
copy as such until the next snapshot, even after those entries had committed. The 101,995 uncounted bytes kept that snapshot
from becoming due. The first guess, a log that was kept for a follower, was wrong.

**Fix.** A copy counts again as soon as its first entry is committed.

**Test.** `WalBudgetTest.copiedEntriesAreDeletedOnceTheyHaveCommitted` failed without the fix. Seed 9133 passes with it.
