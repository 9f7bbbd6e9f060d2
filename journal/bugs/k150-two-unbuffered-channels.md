# A transaction on two unbuffered channels never committed

**Replaced.** An unbuffered channel now [refuses the put of a transaction](../turns-for-transactional-puts.md) and that of an `alts!`.

Found by a model that wrote none of the code, testing the fixes of channels. [Making transactions wait for a taker](k52-puts-without-room.md) caused it: a taker that takes from the two channels in
turn never waits on both.

An atomic commit cannot be two rendezvous at different times. So a transaction that puts on several channels may leave one value in an unbuffered channel that is vacant. That permission covers
all its channels, so it first waits its turn on any that has parked puts.

`PutAdmissionTest.transactionOnTwoUnbufferedChannelsNeedsNoTakerOnBothAtOnce` failed without the fix. Without a taker, such a transaction runs twice.

## The caller did not wait for the taker

Such a transaction also returned although nobody took from the unbuffered channel. As a model that wrote none of the code proposed, its result is now withheld until
its first value on each unbuffered channel is taken, or the channel is deleted (`UntakenPuts`, in the snapshot from format 3). A transaction that acknowledges a value of that channel does not wait.
Meanwhile its origin ends its turns, and does not count it as backlog.
At first a restored backup kept such a wait, although its caller was gone; 3 of 600 simulator seeds showed that. A restore now ends it.

`SeveralChannelsTest.putOnAnUnbufferedChannelWaitsForATaker` failed without the fix, and `UntakenPutTest` covers other shards and failovers.
The cost is that a timeout without a taker has an unknown outcome, and that `status` counts the transaction as pending until the take.

## What remains

The commit still precedes the take, so other clients see the transaction's effects earlier. It cannot wait: a program that takes from the other
channel first works with two `>!!`s, and would deadlock, since neither value is visible before an atomic commit.
`SeveralChannelsTest.takerMayTakeFromTheBufferedChannelFirst` shows that program, and `commitWaitsForATaker` is expected to fail.
