# The cache of a multimethod grew until the server exited

**Found by** its authors as a documented limit, and shown by a model that wrote none of the code, testing limits.

**Symptom.** Calls that dispatched on new strings of 500 KB filled the heap.

**Cause.** `MultiFn` caches every dispatch value, and a loaded bundle outlives its calls.

**Fix.** In the sandbox, a cache holds at most 1,024 small dispatch values. This covers `print-method` too.

**Test.** `ResourceExhaustionTest.multimethodDoesNotRetainItsDispatchValues`, which failed without the fix.

**Cost.** Other dispatch values search the methods at each call.
