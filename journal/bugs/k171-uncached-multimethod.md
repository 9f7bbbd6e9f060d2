# A multimethod on characters exceeded the step limit

**Found by** a model that wrote none of the code, testing the fixes of limits and validators.

**Symptom.** 200,000 dispatches to `:default` were stopped; release 0.2.0 took 212 ms.

**Cause.** The bounded cache omitted characters, and never evicted.

**Fix.** It accepts the other scalars of fixed size, and starts again when it is full. Maps, sets and large values stay
uncached.

**Test.** `SandboxEvaluatorTest.multimethodCachesACharacterAfterManyOtherValues`, which failed without the fix.
