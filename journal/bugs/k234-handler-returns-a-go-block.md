# A handler that returned `go` or `thread` lost every task

**Replaced.** A handler that returns a channel now [fails its attempt](../delivery-identity.md#handlers-results).

Found by a model that wrote none of the code, testing the clients and the core.async connector.
The consumer acknowledged the task before the block ran.

**Cause.** Only futures were awaited.

**Fix.** Waiting for any returned channel was rejected: it hangs on an unrelated one or takes its value, and a block that throws looks like one that returns nil.
`lockstep.async.handler-results` wraps the functions that start and end blocks, and records the outcome of those that a handler starts.

Code that was direct-linked before `lockstep.async` loaded calls none of those wrappers. It does call the Var `dispatch/executor-for`, which is memoized and so cannot be linked.
Within a handler, its executor registers the block that a task starts. A thread ends with its task. A go block ends when its channel closes, and has failed if core.async's exception handler closes it.
That precedes the rethrow, so the handler fails with a substitute exception, and an outage counts as an attempt. A core.async without that Var keeps the bug for direct-linked code.

**Test.** `attempt_test.clj`: `handler-ends-with-the-go-block-or-thread-that-it-returns`, seen to fail without the fix, and `handler-does-not-await-an-unrelated-channel`. `DirectLinkingTest.handlerEndsWithItsGoBlock` also failed without the fix.

**Cost.** A few field reads for each step of any go block in the process. A handler whose last form starts a background block must return something else.
