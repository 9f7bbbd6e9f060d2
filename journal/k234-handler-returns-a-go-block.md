# A handler that returned `go` or `thread` lost every task

Found by a model that wrote none of the code, testing the clients and the core.async connector.
The consumer acknowledged the task before the block ran.

**Cause.** Only futures were awaited.

**Fix.** Waiting for any returned channel was rejected: it hangs on an unrelated one or takes its value, and a block that throws looks like one that returns nil.
`lockstep.async.handler-results` wraps the functions that start and end blocks, and records the outcome of those that a handler starts.

Code that was direct-linked before `lockstep.async` loaded calls none of the wrappers, so its channel has neither an owner nor an outcome. `DirectLinkingTest` shows that as expected to fail.

**Test.** `attempt_test.clj`: `handler-ends-with-the-go-block-or-thread-that-it-returns`, seen to fail without the fix, and `handler-does-not-await-an-unrelated-channel`.

**Cost.** A few field reads for each step of any go block in the process. A handler whose last form starts a background block must return something else.
