# Eviction stopped during a rolling upgrade

**Found by** a model, as a tester of real processes.

**Symptom.** With the smallest budget on a server of release 0.4, puts failed for good. No release had this bug.

**Cause.** The new leaders evicted only by reports, which that release does not send.

**Fix.** While such a server reports pressure, its limit is taken to be just below the size that it reports. The shards that it leads count with their reported sizes. See [the design](../early-deletion.md).

**Cost.** Until the last server is upgraded, its leaders and its pressure follow the old rules.

**Test.** `EarlyDeletionTest.evictionContinuesDuringARollingUpgrade` failed without the fix.
