# A handler that started a background loop stopped its consumer

**Replaced.** A handler that returns a channel now [fails its attempt](../delivery-identity.md#handlers-results).

Found by a model that wrote none of the code, testing the fixes of the clients.

**Cause.** The fix of K234 awaited a returned block even after the handler's `ack!`.

**Fix.** The handler's own `ack!` or `nack!` ends that wait.

Without one, a background block cannot be told from the task's work, so the handler must return something else.
That includes a returned thread that closes the consumer and the client, whose task is delivered again (`OpenDeliveryIssuesTest`). Acknowledging at `close` was rejected: the thread's later work on the task could fail, and the task would be lost.

Two later ideas were rejected without being built:

- Acknowledging only when the block closes the client. Until that call returns, `(thread (shut-down))` does the same as `(thread (try (work) (finally (shut-down))))` whose work has thrown. The second task would be lost.
- Keeping the session until the block ends. `close` would return before it has given the client's values back, and a process that exits next would still not acknowledge.

So a `close` that ends the session must give this task back, as it does for a handler that closes the client itself. A block that calls `ack!` first is not affected.

**Test.** `attempt_test.clj`: `handler-does-not-await-its-block-after-the-acknowledgement`. Seen to fail without the fix.

**Cost.** What a block does after its `ack!` does not count against `:concurrency`, and `close` does not await it.

**Review.** A model that wrote none of the code does not consider the remainder impossible to fix. Its design, not built:
let a close from the handler's own block keep only that session until the block ends.
