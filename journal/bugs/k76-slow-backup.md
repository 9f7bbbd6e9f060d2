# A slow backup exhausted the heap

**Found by** two models that wrote none of the code, testing limits and operations.

**Symptom.** A server exited while a backup was paused and its large values were replaced.

**Cause.** A capture keeps overwritten values for up to 10 minutes, and no pool counted them.

**Fix.** Captures are held through soft references, which the JVM clears before it runs out of heap. The backup then starts
again. Estimating the retained bytes from the growth of the log was rejected, because a patch of a few bytes can copy a large
value.

**Test.** `ResourceExhaustionTest.capturesOfStalledBackupsDoNotExhaustTheHeap`, which failed without the fix.

**Cost.** None.
