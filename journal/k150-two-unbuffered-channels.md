# A transaction on two unbuffered channels never committed

Found by a model that wrote none of the code, testing the fixes of channels. [Making transactions wait for a taker](k52-puts-without-room.md) caused it: a taker that takes from the two channels in
turn never waits on both.

An atomic commit cannot be two rendezvous at different times. So a transaction that puts on several channels may leave one value in an unbuffered channel that is vacant. That permission covers
all its channels, so it first waits its turn on any that has parked puts.

`PutAdmissionTest.transactionOnTwoUnbufferedChannelsNeedsNoTakerOnBothAtOnce` failed without the fix. Without a taker, such a transaction runs twice.

## What remains

Such a transaction commits although nobody takes from the unbuffered channel, also if its other channels have buffers. It cannot wait for that taker: a program that takes from the other
channel first works with two `>!!`s, and would deadlock, since neither value is visible before the commit. The manual of 0.2.0 promised a transaction only a wait for room, and that release
gave it room for one value in every unbuffered channel. `SeveralChannelsTest.putOnAnUnbufferedChannelWaitsForATaker` is expected to fail, and the other test there shows that program.

**Review.** A model that wrote none of the code does not consider the remainder impossible to fix. Its design, not built:
commit a transaction on several channels, but hold its reply until the unbuffered value is taken.
