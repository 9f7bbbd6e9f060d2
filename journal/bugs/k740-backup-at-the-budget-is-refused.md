# A backup could not be restored on equal servers

**Found by** a model, as a tester of real processes. Release 0.4.0 does not have it.

**Symptom.** `init --restore` refused the backups of a busy cluster at its topic budget: "would take 109 MiB, and its disk budget of 128 MiB allows 108 MiB".

**Cause.** A restore allowed 85% of the budget. Eviction removes only the excess over that, so such a cluster is often above it.

**Fix.** The manifest says whether a server used 80% of its budget. Such a backup may fill 17/16 of a budget, since the original was evicting too. That also holds for a backup of 0.4, which does not say. Allowing that for every backup was rejected: a restore on smaller servers would delete values that the original kept.

**Cost.** Such a backup loses up to a fifth of its acknowledged values on servers that are that much smaller. The file keeps them.

**Test.** `BackupCommandTest.restoreAllowsAFullerBudgetOnlyIfTheOriginalWasAtItsOwn` failed without the fix.
