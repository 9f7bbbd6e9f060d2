# The lazy data of an exception saw root values

**Found by** a model that wrote none of the code, testing the fixes of watches and limits.

**Symptom.** A `for` in `ex-info` ignored the bindings of the caller.

**Cause.** They were popped before the exception was encoded.

**Fix.** They are popped afterwards.

**Test.** `lazy-exception-data-sees-the-bindings-of-the-caller` in `validator_test.clj`, which failed without the fix.
