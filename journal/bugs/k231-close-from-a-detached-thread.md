# `close` on a thread that a handler had started did not wait

**Replaced in part.** `close` now waits for [at most the client's timeout](../delivery-identity.md#closing).

Found by a model that wrote none of the code, testing the clients and the core.async connector.
An orderly shutdown closed the client under the running handlers, so their tasks ran twice.

**Cause.** The fix of K152 took every thread with a conveyed delivery for the handler.

**Fix.** Such a caller waits for all handlers that are not closing too. Whether its own handler awaits it cannot be known, since the handler may dereference it.
So it waits for that one for the client's timeout, or 200 ms if the handler has returned a future.

**Test.** `attempt_test.clj`: `close-from-a-thread-of-a-handler-awaits-the-running-handlers`, seen to fail without the fix, and `handler-can-await-a-thread-that-closes-its-consumer`.

**Cost.** A handler that does await the closing thread ends that much later.
