# `close!` timed out behind the client's own puts

**Replaced in part.** [One queue per channel](../channel-queue.md) now orders the operations of all a client's threads.

**Found by** the model that fixed [operations that overtook queued puts](k113-operations-overtake-queued-puts.md).

**Symptom.** With over 7,168 or 8 MiB of pending puts on a full channel, `close!` threw at its timeout. So did Java's `isClosed`.

**Cause.** The close queued behind the unsent puts. It could not pass them, because the shard would then refuse them, where core.async keeps them pending.

**Fix.** Once a barrier shows that the channel is full, `StartClose` passes the puts. It closes the channel for all other sessions, and holds a reservation, so the channel does not end.
`FinishClose` follows the puts and ends that. Later writes of the client are refused after a barrier has confirmed the close. A close with a transducer's final outputs promises that they
outlive the client, so it instead admits the parked puts until all are sent. Doing that for every close would complete puts without room.

**Test.** `QueuedPutsTest.closeDoesNotWaitForRoom` failed without the fix. `close-keeps-the-puts-that-wait-in-the-client` in `order_test.clj` runs it on a server.

**Cost.** Two more requests for such a close. If its client then fails as a taker, the unsent puts get false, so that a dead client does not keep the channel from ending.
