# A full multimethod cache broke exact dispatch

**Found** by a model that wrote none of the code, testing the core.

**Symptom.** After 1,024 distinct dispatch values, a value with its own method and two parents threw "Multiple methods match".

**Cause.** The bounded cache restarted empty. Clojure's cache starts as the method table, and only that makes an exact match win.

**Fix.** It restarts as the method table, which does not count toward the bound.

**Test.** `SandboxEvaluatorTest.multimethodPrefersAnExactMatchAfterManyOtherValues` failed without the fix. **Cost:** none.
