# Puts completed out of turn, or without a taker

**Replaced in part.** An unbuffered channel now [refuses the put of a transaction](../turns-for-transactional-puts.md) and that of an `alts!`.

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

## The turn of a transaction

Parked puts took all room as it appeared, so a transaction whose turn had come was allowed to overfill the buffer, or to commit without a taker. So was one that an empty poll had met,
or an `alts!` take that then lost, or one that was only predicted to put on a second channel.

Now the leader logs how many transactions are in their turn (`SetWaiterCounts`), and parked writes leave that much room. On an unbuffered channel such a transaction is announced to `alts!` takes like a parked put.
The leader defers the poll, logs it as a taker, and applies it after the commit. The turn is per channel (`GrantInTurn`), and a transaction keeps it while it waits for another channel.

| Rejected | Why |
|---|---|
| A placeholder among the parked writes | Each dead transaction would block the queue until it expired |
| Defer every take until the transaction has overfilled the buffer | A lost shard would delay the takers of a full channel |
| Keep unlimited room for transactions that wait for another channel | Takers would starve beside parked puts. At most the buffer size is kept |

A take that ends after the transaction has reserved its room still leaves the value for the next taker, as a [withdrawn take](k50-withdrawn-takes-reorder.md) does with a plain put.
A transaction on [several channels](k150-two-unbuffered-channels.md) still commits with no taker on an empty unbuffered one.

`PutAdmissionTest.transactionAmongLaterPutsNeedsATaker` and 11 cases of `TransactionTurnTest` failed without the fix. Room stays unused for one round trip between shards per waiting transaction,
and for up to 2 s if its origin is lost. A transaction that meets an `alts!` take on an unbuffered channel runs twice.
