# A repeated `force` missed the copy that an interrupted one was writing

**Found by** a model, as tester, with a slow disk.

**Symptom.** The repeated command said that no copy survived, and advised `--allow-empty`.

**Cause.** A server has no replica while it writes the first snapshot of a forced group, and listed none.

**Fix.** The listing waits for that step.

**Test.** `ForceLineageTest.repeatedForceWaitsForTheCopyThatAnInterruptedOneIsWriting` failed without the fix.

**Cost.** None.
