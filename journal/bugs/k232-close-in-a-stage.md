# A stage of a handler deadlocked in `close`

**Replaced in part.** `close` now waits for [at most the client's timeout](../delivery-identity.md#closing).

Found by a model that wrote none of the code, testing the clients and the core.async connector.

**Cause.** A stage conveys no bindings, so `close` waited for the handler that waited for the stage.

**Fix.** The futures of Lockstep operations convey the handler to their stages (`ResultFuture.OWNER`), and `stop` is public.

On an executor of the application it still deadlocks. That caller cannot be told from an unrelated thread, which must wait for a handler of any duration.
A time limit for every caller with a `CompletableFuture` on its stack was rejected for that reason.
Throwing at that limit would break `runAsync(consumer::close)` beside a slow handler. Following the dependencies of the returned stage fails too: a future links only to its dependents, and the running stage is held only by its thread's stack.
`OpenDeliveryIssuesTest` shows the case.

**Test.** `attempt_test.clj`: `stage-of-a-handler-can-close-its-consumer`. Seen to fail without the fix.

**Cost.** A thread-local read for each future, and two writes for each handler.
