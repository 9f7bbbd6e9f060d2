# Closing a client abandoned a transducer's final output

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing the fixes of transducers.
After a put on a full channel was cancelled, or while it was pending, closing the client lost the inputs that `partition-all` held.

**Cause.** The shard refuses a put that follows a cancelled one, and the client then resends it.
A closing client abandoned every put that can park, including the final output, and an abandoned put is not resent.

**Fix.** A closing client abandons the other puts and waits for final outputs (`ResultHandler.isAwaitedOnClose`).

From the code, not tested: the close timeout of 2 s still drops a final output if its shard is unavailable, or if it is queued behind more pending puts than a session may park.

**Test.** `failure_test.clj`: `closing-the-client-puts-final-outputs-after-a-cancelled-or-pending-put`. Both cases were seen to fail without the fix.

**Cost.** Such a close takes one retry delay of 20 ms and one round trip more.
