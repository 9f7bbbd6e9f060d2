# A validator's exception was replaced by that of its lazy data

**Found by** a model that wrote none of the code, testing the fixes of watches and limits.

**Symptom.** `catch ExceptionInfo` missed an `ex-info` whose lazy sequence throws.

**Cause.** Copying the exception for the caller realized the sequence.

**Fix.** The original is thrown if no copy is possible. If the caller has its own copy of the class, the call is refused.

**Test.** `exception-of-a-validator-is-caught-although-its-lazy-data-throws` in `validator_test.clj`, which failed without
the fix.
