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

**Open.** A transaction in flight that has a key on the lost shard still leaves its other keys stuck. The participant's state is the same whether the coordinator
committed and told the client, or aborted, so any answer could be wrong. Only a commit record on every participant would help, at one more commit per transaction.
Later puts on its channels wait because they may depend on it through a third shard. `LostCoordinatorTest` shows both, as expected failures.
