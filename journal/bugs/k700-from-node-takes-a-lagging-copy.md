# `force --from-node` continued from a copy that lagged behind its history

**Found by** a model, as tester, with real processes.

**Symptom.** The chosen history lost acknowledged writes that two running servers had.

**Cause.** All diverged copies count as conflicting, so the command took the named node's own copy.

**Fix.** It compares the terms of the copies with the same lineage (`NamedHistory`), and continues from the latest log that contains the named one.
If a rival lineage explains the dispute, only the named copy's committed entries must be there.

**Test.** Both cases of `ForceLineageTest.namedHistoryContinuesFromItsLatestCopy` failed without the fix.

**Cost.** None. Copies on servers of release 0.4 are not compared.
