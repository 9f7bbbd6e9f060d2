# Keys of healthy shards are stuck with a lost coordinator

**Found in** the documented limits.

**Cause.** A participant cannot know whether a lost coordinator committed. That coordinator could even own none of the transaction's keys, if one of them followed a busy key.

**Fix, in part.** A coordinator now owns one of the transaction's keys, so a transaction whose keys are all on healthy shards leaves nothing stuck.
`HotKeyTest.keyFollowsHeavierKeyOnlyToAShardOfItsTransaction` replaces a test that asserted the opposite.

**Cost.** A key that follows another now changes its coordinator more often. Single runs of `simulate contention`, in virtual time; p99 in ms in the last second:

| Pattern | Commit | Rate | Before | After |
|---|---|---|---|---|
| dispatch | 5 ms | 30,000/s | 37 | 39 |
| dispatch, 5 s after a power loss | 15 ms | 30,000/s | 98 | 643, and 100 tasks of the run took over 1 s |
| hub, pair | 5 ms | 30,000/s | 28, 27 | 28, 27 |
| zipf | 5 ms | 10,000/s | not run | 237 |
| zipf | 5 ms | 30,000/s | 41 | **2,402, and the backlog grows** |

That cost is no stall. Over ten seconds the Zipf backlog levels off near 10,000, at a p99 of 2 to 3 s, and dispatch is as slow before the power loss as after it.
Three busy keys that are used in pairs need at least two owners as coordinators, so one key changes its coordinator all the time. Two other choices among the owners
gained nothing reliable. Transactions over 1 s in ten seconds, with seeds 2 and 3:

| Coordinator | Zipf | Dispatch, 15 ms |
|---|---|---|
| The group's shard if it owns any key (kept) | 33,982; 38,587 | 370; 1,898 |
| The group's shard if it owns a busy key | 13,364; 36,248 | 424; 793 |
| Always the busiest key's shard | 20,167; 45,542 | 767; 249 |

Larger batches do not restore the latency either. With the options of the test below and seeds 1 and 2, p99 was 832 and 423 ms with ranks half the longest wait apart (kept),
400 and 453 ms with one wait, and 451 and 450 ms with two. With coordinators that own no key it was 100 and 99 ms.

`ContentionTest.skewedTransfersTakeUnderTenCommits` is expected to fail.

## Later puts

Later transactions committed, and their puts were held behind the lost claim. Their callers hung with an unknown outcome, also fail-fast ones, and the held puts filled the buffer, which blocked plain puts.
They now park before they commit (`StuckPuts`). Those that commit in the second before the loss is detected are still held.
Letting a transaction without keys pass the claims was tried and [undone](k273-put-overtakes-visible-transaction.md).
`LostCoordinatorTest.waitingTransactionsLeaveTheRoomToPlainPuts` and `failFastTransactionOnTheChannelIsRefused` failed without this.

## What remains

Let L be the lost coordinator of T, and H a healthy participant. `LostCoordinatorTest` and `RefusalTest` have an expected failure for each case.

- **T's keys on H.** Take two runs. In one, L commits T, answers the client, and is cut off before its decision leaves. In the other, L is cut off before H's grant arrives, and tells the client that T had no effect.
  The healthy shards have the same state in both, and a read must give different answers. A commit record on H only moves the problem, since L then blocks when H is lost:
  atomic commit among T's own shards blocks under some partition. The fix is a log of decisions and their writes with a quorum over all servers. That is a redesign, and helps only from five servers.
- **Later transactions with a key and a put.** T can have committed, and another transaction can have carried its write from L to any healthy key. A transaction that reads that key must put after T.
  Keeping all of T's keys until the channel's shard has logged the decision would exclude that, for puts on one shard. But the loss of the channel's shard would then block those keys,
  and a busy key would pass one such transaction per commit.
- **`close!` and deletion.** An unreachable L may still run. If the close returned, T could read a write that follows the close, and still put.
- **T's reserved room.** If T has committed, another put in that room would exceed the buffer's size.
- **A request that was sent to L,** because a predicted key is there, although it uses only healthy keys. L has its deduplication record, and may have run it or may still.
  A copy through another shard could apply it twice.
  The client cannot know what a run on L used. It could if only the shard of the first key that a run uses might accept a request, and the others redirected it.
  That would replace the routing of transactions, and is unsafe if that key depends on a clock reading. It was not built.
