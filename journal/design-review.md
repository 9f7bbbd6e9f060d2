# Design review

The review was made by a model that wrote none of the earlier code. The fixes below are its own, so
they have had no second reader. It read the server, the client, the wire and protocol packages, the
benchmarks, the checkers and the docs closely. It did not read `function`, `value`, `sandbox.guard`,
`peers`, or most of the simulator and the fault scenarios line by line.

## Tests that were changed after they failed

| Change | Verdict |
|---|---|
| 85ecd65: the test disk renames atomically | Sound. It removes only a state that POSIX excludes. `WalCrashTest` still fails without the directory sync in `AtomicFile` (seed 0) or `WalSegments` (seed 14) |
| 753d1fe: the no-election test waits for preferred leaders | Sound. Only the precondition changed |
| 5321281: the differential test compares `compare-and-set!` by `=` | Sound, and what the docs promise. A new assertion pins that 3.0 does not match 3 |
| 6583fe0: `areOperationsFinished` waits for closing clients | Stricter; no check changed. The timeout message now names those clients |

The review changed one test itself, which **still needs a second opinion**:
`ChannelTest.frozenTakerLosesItsValuesAndDemandInOneSmallCommand` expected no command before the
expiry, and now expects exactly six `SetSilence` commands of 4 bytes. The expiry is unchanged.
The fault scenarios also repeat a timed-out opening of a channel, which had aborted a run.

## New scripted tests

[promise-audit.md](promise-audit.md) maps the other known cases to tests.

| Test | Fails when |
|---|---|
| `NodeRecoveryTest.replicaThatLostItsDiskDoesNotVoteTwiceInOneTerm` | A node ignores the incarnation of its member |
| `NodeRecoveryTest.reloadOfATruncatedReplicaLeavesTheOtherShardsOfItsLoopRunning` | The state is loaded on the loop |
| `NodeRecoveryTest.leaderStopsWhenAClientHasSeenAnIndexBeyondItsLog` | The index is not compared, or the leader continues |
| `TransactionTest.deposedCoordinatorIgnoresReportForItsSuccessorsAttempt` | The check of b3d801b is removed |
| `RoutingTest.transactionWithoutKeysAvoidsAShardWhoseLeaderIsDown` | The default coordinator never changes |

## Leader changes postponed the expiry of a taker

Each new leader granted a full 5 s. Leaders now log a taker's silence with `SetSilence` every 0.5 s
from 2 s on, and it expires after 5 s under one leader or 7 s in sum. Any message clears the sum.
A term shorter than 2 s adds nothing, because a live client may need that long to find the leader;
a shard on which every term is that short still expires nobody.

## Elections under overload

The simulator reproduced the leaderless shards with slow syncs or slow delivery.

| Cause | Fix |
|---|---|
| A candidate that timed out dropped the votes still on their way | They count until the term ends |
| The election timer ran during the sync of the replica's own vote | It is extended by the time of that sync |
| A pre-vote reply replaced a vote that waited for its sync | Both are kept |
| A retry ended an election that could still be won | The candidate and its voters wait up to 2 s |
| Nodes whose disks had all stalled handed shards over in a cycle | A node that has just stalled is no successor |
| A late `TimeoutNow` deposed a leader that had resumed | The target must answer a round first, and the leader then waits for it |

32 shards, all servers restarted, 4 runs of 60 s. Each cell has the longest time without a leader,
and the share of time without one.

| Servers | Condition | Before | After |
|---|---|---|---|
| 3 | Syncs of up to 2.4 s | 8.8–15.3 s, 25–36% | 2.9–6.3 s, 4–11% |
| 3 | Syncs of up to 4 s | 14.6–34.3 s, 40–59% | 6.9–15.0 s, 8–16% |
| 5 | Syncs of up to 4 s | 16.3–33.3 s, 52–58% | 5.8–15.0 s, 12–15% |
| 3 | Up to 200 ms of delay at each host | 7.7–12.0 s, 26–35% | 3.5–11.6 s, 8–13% |

Sending vote requests before the candidate's own sync gained nothing and was dropped. Requiring a
successor to have been healthy for 5 s broke the hand-over from a single stalled disk.

**Real processes that are short of CPU did not improve measurably.** With five servers and the
clients of `verify kill-all --full` on 2 cores, one run each, the longest gap was 15.3 s before and
16.7 s after; a gap at a restart counts from the last server's start. The shard with the longest gap went through 5
terms before and 3 after. In both runs about a quarter of the hand-overs to preferred leaders
succeeded, and the cluster stayed unhealthy for over a minute after one of the kills. A replica
stands for election only once it has replayed its log, which probably explains the rest; that was
not measured. On 10 shared cores the scenario held after the change: 6 crashes, no gap above 5.2 s,
and healthy after at most 14.4 s. It was not run there before the change.

After the changes, 4,000 simulator seeds passed and all 28 planted bugs were found.

## Other defects

| Defect | Fix |
|---|---|
| A take on a promise channel never ended if its delivery was lost in a failover | The client renews that demand after each `Attached` |
| A leader that held its inputs, as at its disk limit, queued repeated link messages without bound | It drops them after 1 s. Found by reading; no test measures that queue |
| `guarantees.md` overstated what a client's highest index detects | Corrected |

## Structure

An ArchUnit test finds no package cycle. The duplicate finder reported 266 similar pairs, 16 of them
literal. There is no unused option, and no history in docs or comments.

| Change | Lines |
|---|---|
| `RunningAttempts` out of `CoordinatorLeader` | 526 to 371 |
| `LeaderOutputs` and `Completion` out of `Leadership` | 415 to 361 |
| `ShardUsage` and `StateSizeEstimate` out of `ShardHost` | 464 to 418 |
| `SessionExpiry` out of `SessionGateway` | |
| The simulator uses `AdminExchange`; one function sends the harness's signals; `DeliveryId.isPromised`; `Disk.getFreeBytes` removed | |
| Later: one `HandlePrinter` for the client, the sandbox and `inspect`; `TalliedOperation` under `zipf` and `transfer`; one `AtomInput` | |

400 simulator seeds gave identical counts of operations and events before and after the first three.

### Not done

| Area | Finding |
|---|---|
| `ShardHost` | Its accounting moved to `UsageTracker`. It still both forwards inputs and creates and deletes the replica |
| `AtomHandle`, `RefHandle` | Their behaviour is in `ReferenceHandle`. Both still declare two fields, their getters and the three methods of `Object`: `RefHandle` must extend `Ref`, an atom must not, and an interface can supply neither |
| The varint loop | It is in both `ValueOutput` and `WireWriter`, on the request path |
| A transaction without keys | It avoids a shard whose leader is down, but the first one can wait at a shard whose live leader has resigned |
