# A transaction on two unbuffered channels never committed

Found by a model that wrote none of the code, testing the fixes of channels. [Making transactions wait for a taker](k52-puts-without-room.md) caused it: a taker that takes from the two channels in
turn never waits on both.

An atomic commit cannot be two rendezvous at different times. So a transaction that puts on several channels may leave one value in an unbuffered channel that is vacant. That permission covers
all its channels, so it first waits its turn on any that has parked puts.

`PutAdmissionTest.transactionOnTwoUnbufferedChannelsNeedsNoTakerOnBothAtOnce` failed without the fix. Without a taker, such a transaction runs twice.
