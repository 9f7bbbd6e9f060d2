# A function that blocked without using CPU froze event loops

**Found by** a model that wrote none of the code, testing limits.

**Symptom.** `ref-history-count` of an ensured local ref deadlocks in Clojure. It parked the loops of two servers for good.

**Cause.** The limits and the detection of stalls looked only at CPU time.

**Fix.** A local ref belongs to one run, so the instrumenter removes its locks, and the call now returns. For any other way
to block, the watchdog counts waiting as CPU time after 1,000 samples. A shorter delay would fail calls that wait for a class
to load on a busy machine. Aborting a waiting thread inside the JDK was tried: the error surfaced in `CompletableFuture`
after the wake-up, and could as well surface in a lock, so such a run is only reported as stalled.

**Test.** `SandboxEvaluatorTest.localRefCannotBlockItsRun` and `MeterTest.runThatWaitsWithoutUsingCpuIsReportedAsStalled`.
Both hung without the fix.

**Cost.** None.
