# A transaction's put overtook that of a visible transaction

**Found by** a model that wrote none of the code, testing channels. A client read the write of a transaction that had also put, and then put in a transaction of its own.
With 20 ms of delay on some links, its value came first in 8 of 25 runs.

**Cause.** The channel's shard knows only a lower bound of a claim's position. A later transaction that shares no key could get a lower position than the claim's real one.

**First attempt.** A local transaction took a position above those bounds and the shard's clock. That failed if the coordinator's positions were ahead of that clock.

**Second attempt.** The channel's shard asked the coordinators of its claims for their highest positions, and a new attempt waited for a bound above the answers.
That left transactions which were in flight together. Let T1 and T2 both have their grants, and run on shards S1 and S2. In one run T2 commits, a client reads its write and
then writes T1's input, and T1 commits. The other run is the mirror image. Each shard sees the same events in both, yet the runs need opposite orders. So no choice of positions is right.

**Fix.** The right to put on a channel is a key (`PutKey`), as a model that wrote none of the code proposed. One coordinator has it at a time, and its attempts share it.
Ranks order the waits, so there is no deadlock. A busy channel draws its transactions to one coordinator, as a busy object does.
This replaces the queries, and the separate tracking of channels that a lost coordinator had claimed. The log format is unchanged.

| Rejected | Why |
|---|---|
| Wait for the earlier claims to end, in the order of arrival | One of them can wait for a key of the new attempt |
| An upper bound on each claim's position | New claims exceed it, and raise the clocks of other coordinators above their own upper bounds |
| A sequence number from the channel's shard between the run and the commit | The coordinator's own keys would be locked for that round trip, also against reads |

**Tests.** `VisiblePutOrderTest.putOfATransactionInFlightFollowsVisibleTransaction` failed without the fix. It no longer requires that the second transaction commits
while the first has its grant. The tests of the queries became tests of the wait. `HotKeyTest.transactionRunsOnTheShardOfItsBusyChannel` covers the routing.
On three servers with pauses of 100 ms, 6 of 17,532 values preceded the put that had caused them, and 0 of 24,358 with the fix.

**Cost.** Transactions that may put on one channel conflict like those on one ref. A change of coordinator takes two commits and a round trip, and one shard runs
the calls of a busy channel. With 64 threads on 1, 16 or 200 channels, one run of each version on a loaded machine showed no loss of throughput. That run was misleading: with 256 calls in flight on an idle machine, the
peak rate is [3 to 7 times lower](../figures-0.3.md#transactions-that-put-and-busy-keys) than in 0.2.0. That figure includes all other fixes. The transactions of the dispatch job do not put.

**A planted bug became harmless.** `HeldPuts` makes a put wait for claims with lower positions, and a planted bug removed that wait. The decisions of one coordinator arrive in
the order of their positions, so the simulator no longer found it, and its search outlasted the timeout of CI. A log of format 2 still needs the wait: `HeldPutsTest` replays
the claims of two coordinators, and fails without it. The planted bug now reverses the held puts, which seed 6 shows.
Removing `PutKey` is no planted bug, as 200 s of simulation did not show it.
