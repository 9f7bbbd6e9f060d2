# A transaction overtook its thread's puts while the client held a value

**Replaced.** [One queue per channel](../channel-queue.md) now orders the operations of all a client's threads.

**Found by** a model that wrote none of the code, testing recorded histories.

**Symptom.** After 20,000 `put!`s, a `dosync` put an end marker, and thousands of values followed it.

**Cause.** The client ordered a transaction only by the channels of the prediction that it sent, and [left out those of which it holds values](k80-requeue-in-helper.md).
A transaction with a delivery of the channel skipped the ordering too, even if the channel had room.

**Fix.** The order uses the whole prediction. A transaction with a delivery of the channel waits for the puts unless a barrier shows that they are stuck in the client, since a requeue must not wait for room.

**Test.** `transaction-follows-the-puts-of-its-thread-while-the-client-holds-a-value` in `order_test.clj` failed without the fix, in both cases.

**Cost.** One more round trip for such a transaction, if its thread has a pending put on the channel.
