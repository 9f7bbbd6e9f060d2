# Puts completed out of turn, or without a taker

Found by a model that wrote none of the code, checking histories. On an unbuffered channel, a thread's `put!`s of 1, 2 and 3 and its
transactional put of 4 arrived as 4, 1, 2, 3. And a put completed although the take got a due retry.

| Cause | Fix, from format 3 |
|---|---|
| For transactions, an unbuffered channel had a buffer of one, whatever puts waited | It has room only for a waiting take that no put waits for. The reservation uses up that take |
| A transaction's turn was a count of matches, so it also overtook puts behind an overfilled fixed buffer | Its turn also requires that the writes parked before it have left |
| Parked puts were admitted for all demand before any was served | With a due value, demand is served first, and puts are admitted one at a time |

The first fix alone would make a transaction wait forever for a taker that only polls, since a waiting transaction has no value on the shard yet.
So an empty poll lets the oldest one commit.

A transaction can also reach the channel through another shard, ahead of puts that are still under way or queued in the client. So if its thread has a pending put on a predicted channel,
the client sends it only after a reply has shown that the put was admitted. `QueuedPutsTest.transactionThatPutsFollowsTheEarlierPutsOfItsThread` failed without that.

Five tests of `PutAdmissionTest` failed without the fix. A transaction that puts on an unbuffered channel which nobody takes from now waits, as `>!!` does.
