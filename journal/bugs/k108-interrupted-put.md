# `lsa/put!` and Java's `put` ignored interrupts

Found by a model that wrote none of the code, testing clients.
`shutdownNow` could not end a thread that waited on a full channel.

**Cause.** These puts have no timeout, and had no action for an interrupt.

**Fix.** An interrupt cancels the request, and the shard says whether it was applied. A put with the outputs of a transducer stays pending, since they may hold earlier inputs, and reports an unknown outcome.

**Test.** `failure_test.clj`: `an-interrupt-withdraws-a-blocking-put`. Seen to fail without the fix.

**Cost.** None.
