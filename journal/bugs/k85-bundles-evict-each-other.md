# A function and a validator evicted each other

**Found by** three models that wrote none of the code, testing transactions, clients and limits.

**Symptom.** A `swap!` with a large lookup table never ended if its atom had a validator.

**Cause.** The run needs both bundles at once, and loading either evicted the other.

**Fix.** A run that lacks a bundle pins those that it has until that one is added. If they take twice the pool, the call
fails with `limit-exceeded`.

**Test.** `SandboxEvaluatorTest.functionAndValidatorDoNotEvictEachOther`, which failed without the fix.

**Cost.** The pool of code can be exceeded until the next load.
