# Other clients' functions evicted the bundles of a waiting call

**Found by** a model that wrote none of the code, testing the fixes of watches and limits.

**Symptom.** A swap with a large table and a validator timed out while other clients ran small functions.

**Cause.** Each large load evicted the small bundles, and their next load evicted the large ones.

**Fix.** While small bundles take less than a quarter of the pool, they and large ones do not evict each other.

**Test.** `SandboxEvaluatorTest.functionAndValidatorDoNotEvictEachOther`, whose new case failed without the fix.
