# A transaction's put overtook that of a visible transaction

**Found by** a model that wrote none of the code, testing channels. A client read the write of a transaction that had also put, and then put in a transaction of its own.
With 20 ms of delay on some links, its value came first in 8 of 25 runs.

**Cause.** A transaction that ran on the channel's shard alone took the next position after the last one applied there, which is below that of a pending claim.
An attempt to keep such transactions running past a lost coordinator had since made that deliberate.

**Fix, in part.** It now takes a position above every claim on its channels, and not before the shard's clock, as a cross-shard transaction's rank does.
`ChannelChangeTest.localPutFollowsVisibleTransaction` failed without that.

**Open.** The channel's shard knows only a lower bound of a claim's position. If the coordinator's positions are ahead of that shard's clock, a later transaction that shares no key
can still get a lower one. `putFollowsVisibleTransactionOfAShardWithHigherPositions` is expected to fail. An exact fix hides a transaction's writes until its puts are appended.
That was not attempted: the loss of a channel's shard would then block those keys.

**Cost.** Such a transaction waits for the claims in flight on its channels, also those of a lost coordinator.
