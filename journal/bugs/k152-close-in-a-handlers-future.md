# A handler's `future` that closed its consumer deadlocked

Found by a model that wrote none of the code, testing the fixes of channels.
The consumer never ended.

**Cause.** Since a handler waits for its future, each waited for the other. `close` recognized a handler only by its thread.

**Fix.** It also recognizes the conveyed delivery of a running handler.

**Test.** `attempt_test.clj`: `future-of-a-handler-can-close-its-consumer`. Seen to fail without the fix.

**Cost.** None.
