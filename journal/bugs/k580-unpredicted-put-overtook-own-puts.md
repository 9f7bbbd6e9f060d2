# A transaction's put in a helper or a branch overtook the earlier puts of its thread

**Replaced.** [One queue per channel](../channel-queue.md) now orders the operations of all a client's threads.

**Found by** a model that wrote none of the code, checking histories.

**Symptom.** A thread called `put!` 2,000 times on a channel with room, and then put an end marker in a transaction, through a helper. The marker preceded up to 1,715 values.

**Cause.** The client kept a transaction [behind pending puts](k52-puts-without-room.md) only on the channels of the unconditional `put!` forms in its body. Java's `transact` has no such forms.

**Fix.** A transaction lists every other channel with pending puts of its thread as full, and is sent at once. Only a run that puts on one is refused, and sent again when the shard has admitted those puts.
A requeue passes that mark, so the channel of a claimed delivery is treated as predicted. A put that 16 transactions have found pending gets a barrier, which ends the listing if it is parked on the shard.

| Rejected | Why |
|---|---|
| Treat each captured channel as predicted | It misses a handle that the body reads from a ref. A transaction that does not put would wait for the lost shard of that channel |
| Wait for all pending puts of the thread | The same wait, for every transaction of the thread |

**Tests.** The three cases of `BlockedPutsTest.unpredictedPutFollowsTheQueuedPutsOfItsThread` failed without the fix. `QueuedPutsTest` has the messages.

**Cost.** A transaction whose thread has a pending put cannot commit in one step on its origin. One that puts on such a channel is submitted twice, and one with a delivery of it waits for one round trip. Not measured.

**Still open.** An operation lists at most 1,024 channels, and captured ones come first. Waiting for the others would let blocked puts delay an acknowledgement.
`QueuedPutsTest.unpredictedPutFollowsPendingPutsOnAnyNumberOfChannels` is expected to fail.
