# A handler's failed `future` counted as a success

It was a documented limit.
The value was acknowledged when the handler returned the future.

**Cause.** Only a `CompletionStage` was awaited.

**Fix.** Any other `Future` has no callback, so the handler's thread waits for it.

**Test.** `attempt_test.clj`: `handler-ends-with-the-future-that-it-returns`. Seen to fail without the fix.

**Cost.** Such futures now count against `:concurrency`. A handler that starts one as background work must return something else.
