# A requeue timed out behind the queued puts of its thread

**Replaced.** [One queue per channel](../channel-queue.md) now orders the operations of all a client's threads.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** A transaction that acknowledged a keyword in a called function and put it again failed at its timeout. Its thread had over 7,168 or 8 MiB of pending puts on the full channel.
Conversely, one that only captured or checked a held value overtook those puts.

**Cause.** The client [decided whether to follow them](k200-held-value-reorders-puts.md) from the deliveries of the submission. Only a run shows whether it acknowledges one.

**Fix.** If the puts are blocked and the client holds a value of the channel, it sends the transaction with that channel marked as full. The existing rules then let only a requeue put on it.
Any other run is refused at once, and the client sends it again after the puts, within the same timeout. Later submissions of a `dosync-async` keep the thread id of the caller; without that they overtook the puts.

**Tests.** `BlockedPutsTest.requeuePassesTheQueuedPutsOfItsThread` and `transactionWithoutAnAcknowledgementFollowsTheQueuedPutsOfItsThread` failed without the fix.
`FullChannelsTest` and `QueuedPutsTest` cover the two sides.

**Cost.** One byte per call, and one more run for a transaction that is refused in this way.
