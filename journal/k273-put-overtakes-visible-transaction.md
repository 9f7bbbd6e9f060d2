# A transaction's put overtook that of a visible transaction

**Found by** a model that wrote none of the code, testing channels. A client read the write of a transaction that had also put, and then put in a transaction of its own.
With 20 ms of delay on some links, its value came first in 8 of 25 runs.

**Cause.** The channel's shard knows only a lower bound of a claim's position. A later transaction that shares no key could get a lower position than the claim's real one.

**First attempt.** A local transaction took a position above those bounds and the shard's clock. That failed if the coordinator's positions were ahead of that clock.

**Fix.** The channel's shard asks the coordinators of its claims for their highest positions, and a new attempt waits for a bound above the answers (`PositionQueries`).
An answer waits for no key, so there is no deadlock. The queries are held outputs, and all attempts that arrive before they leave share them. Nothing is logged.
If a coordinator is unreachable, the waiting attempts abort and park, so none commits a put that would be held for the whole outage.

| Rejected | Why |
|---|---|
| Wait for the earlier claims to end | One of them can wait for a key of the new attempt |
| An upper bound on each claim's position | New claims exceed it, and raise the clocks of other coordinators above their own upper bounds |

**Tests.** `ChannelChangeTest.putFollowsVisibleTransactionOfAShardWithHigherPositions` and `VisiblePutOrderTest.putFollowsVisibleTransaction` failed without the fix.

**Cost.** Only for a transaction that may put on a channel with claims of other coordinators: up to one round trip with its keys held, and also a commit if it runs on the channel's shard.
While such a coordinator is silent, it holds its keys until that one has a new leader or counts as unreachable. The transactions of the dispatch job do not put.

## What remains

Let T1 and T2 both have their grants from the channel's shard, and run on shards S1 and S2. Each reads one local key and writes another.
In one run T2 commits, a client reads its write and then writes T1's input, and T1 commits. The other run is the mirror image. Each shard can see the same events in both:
a write, the transaction, a read. Yet the runs need opposite orders of the two puts.

So no choice of positions is right. A fix must hide a transaction's writes, and all that depends on them, until the channel's shard has heard of the commit.
The loss of that shard would then block keys of healthy ones, and a busy key would pass one such transaction per round trip unless all outputs of its shard were held. That was not built.
`VisiblePutOrderTest.putOfATransactionInFlightFollowsVisibleTransaction` is expected to fail.

**Review.** A model that wrote none of the code does not consider the remainder impossible to fix. Its design, not built:
make a channel's claim exclusive, or get a sequence number from its shard between the run and the commit.
