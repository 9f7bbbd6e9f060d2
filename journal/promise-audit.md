# Promise audit

The audit was made by a model that wrote none of the system. It listed the promises, built `bin/lockstep verify`, and
checked what clients sent and got back while processes failed. The one fix to the system below is the auditor's own.

**Every timing here comes from one 32-core machine with a load average of 20 to 130 from other jobs.** Servers had 2
cores each by `ActiveProcessorCount`, and four scenarios sent all traffic through a relay. The timings are upper bounds, not benchmarks.

## Promises

| Promise | Stated in | Checked on processes by |
|---|---|---|
| An acknowledged write survives a minority of crashes, and a crash of all servers | README, guarantees | `hot-counter`, `kill-all`, `disk-damage` |
| It applies once, and a resend gets the original result | architecture | `hot-counter`, `lost-replies` |
| `unavailable` means not applied; `resolve-outcome` is final | clojure | Every scenario with a short timeout |
| Atoms and refs are linearizable; transactions are atomic and strictly serializable | README, clojure | Every scenario |
| `ack!` and `put!` commit with their transaction | channels | `worker-failure`, `random-faults` |
| FIFO, one holder, redelivery only after a failure; no visibility timeout; a late ack is refused | channels | `worker-failure`, `random-faults`, `kill-all` |
| A watch sees each commit once and in order, across failovers | clojure | `random-faults`, `kill-all` |
| No answer without a majority; other shards run; one live seed is enough | README, clojure | `lost-majority` |
| Sessions, results, heap and disk are bounded | state-machine, configuration | `churn` |
| Old, empty and damaged disks are detected and rebuilt | disk-format | `disk-damage`, `random-faults` |
| Nodes are added, removed, replaced and restarted under load | architecture, command-line | `membership` |
| A function cannot crash, stall or diverge a replica | sandbox | Not on processes. "Stall" holds only for mistakes: the sandbox page lists inputs that defeat the limits |
| Power loss; TLS; backup; closing channels and `alts!` under faults | various | Not audited here |

## Runs at full size

The transaction protocol changed during the audit (c2d56a7). "Old" runs precede that.

| Scenario | Protocol | Result |
|---|---|---|
| `hot-counter` | old | Held. 19,998 swaps/s; results exactly 1 to 1,760,833. Longest swap: 2,021 ms (kill and restart), 603 ms (freeze), 299 ms (cut), 382 ms (cut from peers) |
| `lost-replies` | new | Held. 2,000,000 atoms, 908,623 swaps, 6 failovers with 13,450 retained results on the killed leaders, 2,620 timeouts resolved. Restart to healthy in at most 10.4 s |
| `churn` | old | Failed, see below. After the fix, 20 minutes (not 30) with a session timeout of 120 s and 576 killed clients: peaks in the middle and last thirds were 9,118 and 9,174 sessions, 7,739 and 7,757 results, 150 and 151 MiB of live heap, 880 and 882 MiB of disk. All sessions then expired |
| `worker-failure` | old | Held. 5,000 tasks done 1.6 s after the kill and 5.5 s after the freeze; 5,000 late acks refused; the paused and the slow worker kept all |
| `lost-majority` | old | Held. 22 shards answered 0 of 8,960 operations. Elsewhere p50/p99 were 5.2/57.8 ms before, 8.0/78.7 during, and 8.5/82.1 for a new client |
| `disk-damage` | new | Held. 0 of 98,620 operations answered in the five outages; healthy 3.6 to 20.2 s after the holder returned |
| `random-faults` | new | Held. Seed 1742242408, 25 rounds, 662,034 operations, 147,396 deliveries, 12,107 watch events. That seed drew no client kill and no outbound cut |
| `kill-all` | new | Held. 6 crashes, 229,053 operations, no redelivery; healthy after at most 20 s |
| `hot-counter` | new | Held. 20,000 swaps/s; exactly 1 to 1,663,259; longest swap 270 to 287 ms in each fault |
| `worker-failure` | new | Held. 1.3 s after the kill, 5.4 s after the freeze |
| `lost-majority` | new | Held. 0 of 8,918 answered. p50/p99 2.1/18.8 ms before, 1.2/7.1 during, 1.4/8.3 for a new client |
| `membership` | new | **Missed the limit of 1 s**, at 2,000 tasks/s (not 30,000) on the full data. The audit and the history were clean. 65 of 280,059 tasks were late, by up to 3,244 ms, all during the SIGTERM restarts. Growing, shrinking and rebuilding had none above 316 ms. The cause is not known |

## Violation: sessions of dead clients never expired

The first `churn` run gained about 1,800 sessions a minute with no plateau: 20,019 sessions and 16,521 results after 11
minutes, with a timeout of 3. Measuring the live heap stops a server for a full collection, which caused elections once
a minute, and each new leader granted every session a full timeout. Any cluster whose leaders move that often would
have reached the limit of 65,536 sessions per shard and refused new clients. The rule was deliberate and had a test;
the simulator waits for expiry only after its faults end.

| Option | Verdict |
|---|---|
| Log every heartbeat | Clients × shards entries per interval on an idle cluster |
| Followers track liveness | A client keeps no connection to a follower that it does not need |
| Log silence only, and sum it over terms | Chosen. Live sessions log nothing; a dead one costs about 64 small commands |

The sum expires a session at twice the timeout, so one failover still grants a full period. Steps are about 6 s, so a
shard on which every term is shorter than that still expires nothing.

Takers had the same rule with a timeout of 5 s; [design-review.md](design-review.md) has their fix. One small run took
10.6 s to redeliver a frozen worker's tasks, which fits a leader change of the channel's shard; its logs were not kept.

## Failures that were the audit's own

| Symptom | Cause |
|---|---|
| `kill-all`: the channel never emptied | 27 acknowledgements reached their 30 s timeout, and the worker neither resolved nor repeated them, so it rightly still held those tasks. Workers now have no timeout. The recorded history passed the checkers |
| `membership`: no rebuild in 180 s | The logs show it complete after 30 s. The local cluster's administration client knew only the three founders, which were all gone |
| A test that 256 idle shards cause at most 10% more events than 4 | A wrong guess: 66% more, because heartbeats spread over more ticks. It now compares the events with the number of heartbeats |

That `kill-all` run also showed slow recovery on a starved machine: with cold JVMs and 2,000 operations/s on 1,000
keys, transactions took seconds, and up to 3 of 64 shards lacked a leader for 20 s. See [design-review.md](design-review.md).

## The checks can fail

With the witness comparison disabled, `disk-damage` fails: 851 of 857 operations were answered after the rollback.
`NodeRecoveryTest` fails for that change, for a read without ReadIndex, and for publishing an uncommitted snapshot. Its
first version missed the last one, because the deposed leader fetched a newer snapshot over the bad one.

## Scripted tests of known counterexamples and traps

`NodeRecoveryTest` and `ReplayTest` were added for the cases that only random seeds covered.

| Case | Tests |
|---|---|
| Links that expire or fill; stale values; stuck keys; key discovery; starved reads; real-time order across shards | `TransactionTest` |
| Deliveries and watch events lost at failover; values stranded by `alts!` | `ChannelTest`, `WatchTest`, `TakersTest`, `port_test.clj` |
| A put after the commit point; a delivery that outlives its taker | `ChannelTransactionTest` |
| Session deadlocks, abandon, repeated opens, expiry against deduplication and during elections | Both `SessionTest`s |
| A handler that throws; validators, creation and deletion in transactions | `consume_test.clj`, `transaction_test.clj`, `BundleTest` |
| Reused indexes after a force | `ForcedEpochTest`, `ForceCommandTest` |
| Pre-vote, one-way partitions, the no-op, ReadIndex, membership changes, unsynced acknowledgements, stale snapshots | `RaftReplicaTest` |
| Torn writes, failed syncs, directory syncs, damage | `WalCrashTest`, `NodeStorageTest`, `SnapshotStoreTest`, `DamageTest` |
| Functions that diverge; equal values that behave differently | `SandboxEvaluatorTest`, `codec_test.clj` |
| Replay that runs a function; interrupts that close files | `ReplayTest` |
| A replica that lost its disk; a late witness; power loss on all; speculative reads, results and snapshots; a stalled disk; a pinned WAL; logged or per-shard heartbeats | `NodeRecoveryTest` |

[design-review.md](design-review.md) lists the tests that were added later.

## Final audit

A second model, which also wrote none of the system, repeated the audit on 2e71df5. Rows marked * ran on 3a31f12.
Each figure is from one run, on virtual machines of 8 cores with a tunnelled network. Its round trip is at least 2 ms, and
speeds vary between runs and machines.

**No run lost or doubled an operation, or gave a wrong answer. The limit of 1 s per task was missed.**

| Promise | Evidence | Verdict |
|---|---|---|
| Acknowledged writes survive, and apply once | `hot-counter`, `lost-replies`, `kill-all`, power loss on one and on all servers | Held |
| Atoms and refs are linearizable; transactions are atomic and strictly serializable | Every completed scenario, and the simulator | Held |
| Channels are FIFO, with one holder | `worker-failure`, `random-faults`; no redelivery in any dispatch run on separate machines | Held |
| A shard without a majority serves nothing, and others keep running | `lost-majority` | Held |
| An old, empty or damaged disk catches up first | `disk-damage` | Held |
| State is bounded | `churn` | Held |
| No task is later than 1 s when a server fails or restarts | Leader faults, `membership` | **Missed** |
| A calm p99 of 25 ms | Calm runs | **Missed** on this network |
| A function cannot crash or diverge a replica; backups; certificate renewal | | Not audited on processes |

### Scenarios at full size, one per machine

| Scenario | Result |
|---|---|
| `hot-counter` | Held. 19,999 swaps/s; exactly 1 to 1,768,705; longest swap 217 to 313 ms per fault |
| `lost-replies` | Held. 2,935,618 operations; 6 failovers with 8,959 retained results on the killed leaders |
| `churn` | Held. 30 minutes, 920 killed clients. Peaks in the middle and last thirds: 10,832 and 13,036 sessions (13,347 in the first), 159 and 164 MiB of live heap, 882 and 885 MiB of disk. All sessions then expired |
| `worker-failure` | Held. 1.4 s after the kill, 5.3 s after the freeze; 5,000 late acks refused |
| `lost-majority` | Held. 0 of 8,927 answered. Elsewhere p50/p99 were 1.2/6.6 ms before and 1.4/8.8 during |
| `disk-damage` | Held. 0 of 71,515 answered; healed in 1.9 to 3.8 s |
| `kill-all` | Held. 6 crashes, 223,488 operations, no redelivery; healthy after at most 14.4 s |
| `random-faults` | Held. Seed 346081860, 27 rounds, 605,752 operations |
| `membership` | **Aborted while shrinking, with no history check.** Seven servers and 30,000 tasks/s kept the 8 cores 94% busy. One server's state passed its `max-state-size` of 867 MiB, probably through the backlog, and the load generator does not survive refused puts |
| `membership --rate 2000` | **Missed the limit of 1 s**; audit and history clean. 112,271 tasks were late during and after the growth to seven servers, by up to 13.2 s, and 521 during the restarts |

### Simulator

99,999 of seeds 1 to 100,000 passed. In seed 5992 a watch skipped 31 versions, and the checker allowed a skip only at 64.
Those values total 4,238,872 bytes, above the documented resume buffer of 4 MiB, so the checker was wrong. It now also allows
a skip when the skipped values alone exceed the buffer. With that, all 100,000 passed*.

### The dispatch job on separate machines

Five servers, eight load machines, the full data and 400 clients, which were never restarted. Every audit was clean.

| Run | Tasks/s | p50, p99 (ms) | Later than 1 s |
|---|---|---|---|
| Calm, 120 s, no TLS | 30,018 | 135, 297 | 0 |
| Calm, 120 s, TLS | 30,013 | 166, 324 | 0 |
| TLS; SIGKILL, a freeze of 10 s and a power loss on the channel's leader, about 25 s apart | 19,941 | 264, 938 | 4,871, 5,179 and 5,071, by up to 2.1, 3.4 and 2.7 s. Tasks were still late at the end |
| TLS; two two-way and two one-way partitions of 12 s, then a power loss on one server and on all | 19,882 | 7,766, 20,185 | 3,682,749 of 4,800,000 |
| TLS; one server receives nothing from its peers for 12 s | 19,992 | 128, 430 | 0 |
| No TLS; 3 servers grow to 7 and shrink to 5 | 20,492 | 225, 11,534 | 1,844,848. Three servers did not hold the offered 20,000/s; 547 were late from 140 s on, while shrinking |
| No TLS; the same, then one is destroyed and rebuilt, and each is restarted* | 10,000 | 89, 664 | 3,105, by up to 2.4 s, all during the restarts |

The partition run stalled three times, and kept a backlog from the first stall on:

- A split of two servers against three left the shards' majorities on different sides, so transactions between them waited.
- One server was cut off from its peers 16 s after another had returned, and the job stalled for 8 s. The first guess was a
  fault in handling that cut. Alone, the same cut made no task late, so the other server was probably still catching up.
- After the power loss on all servers, no task completed for about 11 s.

### Late tasks in a rolling restart

Leaders move to a server a few seconds after its start. On one machine, those transfers took up to 1.1 s or failed. A failed
transfer also blocked the next one for 5 s, so two of four servers stopped without handing over all their shards.
On separate machines every hand-over completed. There, 3,087 tasks were late when the last server stopped and 24 shards moved to one
that had started 13 s earlier. Code that is not yet compiled is the likely cause; no profile was taken.

### Second reading

| Subject | Finding |
|---|---|
| `ChannelTest.frozenTakerLosesItsValuesAndDemandInOneSmallCommand` | As strict as before: exact log sizes at 2 s, 5 s and the expiry, and now also an unchanged epoch at 5 s |
| `ChannelTest.takersAreServedInTurnsOfAtMostEightValues` | Strict enough: a turn of 7 or 9 values, or no rotation, changes the expected lists. It covers one rotation |
| `RecordTable`, `RecordCapture`, `PeerLane`, `Replica`, `WalBatch`, `CycleExecutor`, `NettyConnection` | No path to a wrong answer was found |

## Audit after the last fixes

A third model, which wrote none of the system, repeated the audit on 98c5119. The scenarios ran on one virtual machine of 32 cores,
three at a time on 8 cores each; `membership` had 16. The table lists every run. The promises are those of the first table, and the
scenarios and checkers had not changed since ca7739d.

**No run lost or doubled an operation, or gave a wrong answer. `membership` missed its limit of 1 s at 5,000 tasks/s.**

| Scenario | Result |
|---|---|
| `hot-counter` | Held. 19,999 swaps/s; exactly 1 to 1,760,537; longest swap 215 to 428 ms per fault |
| `lost-replies` | Held. 2,733,773 operations; 6 failovers with 8,906 retained results on the killed leaders |
| `churn` | Held. 30 minutes, 912 killed clients. Peaks in the middle and last thirds: 13,493 and 13,439 sessions, 165 and 166 MiB of live heap, 882 and 886 MiB of disk. All sessions then expired |
| `worker-failure` | Held. 1.4 s after the kill, 5.3 s after the freeze; 5,000 late acks refused |
| `lost-majority` | Held. 0 of 9,740 answered. Elsewhere p50/p99 were 1.7/12.2 ms before and 1.6/13.9 during |
| `disk-damage` | Held. 0 of 70,655 answered; healed in 1.0 to 3.7 s |
| `kill-all` | Held. 6 crashes, 217,115 operations, no redelivery; healthy after at most 10.2 s |
| `random-faults` | Held. Seed 1741144501, 26 rounds, 614,150 operations |
| `membership --rate 5000` | **Missed the limit of 1 s**: 471,768 tasks were late, by up to 6.5 s. Audit and history clean |
| The same, with CPU samples and GC logs | **Missed it again**: 1,011,691 were late, by up to 15.4 s. Audit and history clean |
| `membership --rate 2000` | Held. 480,006 tasks, p50 7.3 ms, p99 73 ms, longest 623 ms |
| Simulator | Seeds 1 to 20,000 passed |

In the second run at 5,000/s the host took 23% of the 16 cores, and another 23% was idle. 30 of 358 logged GC pauses exceeded the failure
timeout of 250 ms, and servers reported a silent peer 90 times (110 in the first run). Throughput stayed near the offered rate, so
a backlog hardly drained. In the run at 2,000/s the host took 2%. The runs therefore do not separate the rate from the host's load, and
none compared the new JVM options with the old ones.

A later pair of runs at 5,000/s, side by side on 16 cores each while the host took under 1%, did. Commit 98c5119 made 49 tasks late, by up to
1.5 s, and ca7739d made 20,453 late, by up to 2.6 s. Both failed the scenario for that reason.

Three more checks ran on 9e44b99, which lacks only the last changes to leader placement and two compiler options:

| Check | Result |
|---|---|
| `PlantedBugsTest` | The simulator caught all 29 bugs, each within 70 seeds |
| Simulator | Seeds 200,001 to 202,500 passed |
| `bench transfer --pattern zipf --refs 2000 --clients 16 --rate 4000` on 8 cores, with two kills, a freeze and four reconnections | 253,850 transfers, none lost or doubled; 2,217 took over 1 s. It was meant to exercise redirection, which no metric counts |

### Review of the changes since ca7739d

No bug was found.

| Subject | Finding |
|---|---|
| Redirection | `Reject` ends the attempt and is the retained result of its sequence number, so only the new request can commit. An abandoned request is not submitted again, and resolves as not applied |
| Program order | Operations on one key are never redirected. Concurrent `dosync-async` calls can be reordered; no page promised an order, and `guarantees.md` now says so |
| Entries that stay open | Any output closes the entry and waits for its commit. Each call that can end a term closes it first |
| `EntryApplier` | The loop reaches the state machine only through `acquireMachine`, which drains the queue, and a leader queues nothing |
| `IdTable` and `Subscription`, whose order differs between replicas | Each use that affects replicated state or a snapshot sorts first, or does not depend on the order |
| Shared timestamps | They never decrease within a term, and ties go to the attempt id, so a session's swaps stay in order |
| `ChannelTest` (turns of 32), `TransactionTest` (a wait of 300 ms), `LeaderPlacementTest` (a longer warm-up), `RoutingTest` | They follow changed rules, with equally exact assertions |
| `PlannerTest`, the successor of a busy shard | Replaced, because the rule changed: it now requires that the other shards leave the busy shard's loop, not its server |

Not audited: separate machines, `membership` at 30,000/s, a real power loss, TLS, backups and the sandbox on processes.

## Audit after deltas, record reuse and the planned successor

A fourth model, which wrote none of the system but the fix below, repeated the audit on a00752c and on 471b1c8, which adds that fix. The promises are
those of the first table. The scenarios ran side by side on one virtual machine of 32 cores, on 8 cores each; `churn` had 6. The host took at most 1% of
the cores in every run. The tables list every run.

**No checked history has a lost or doubled operation or a wrong answer. The simulator found one availability bug, which is fixed. `membership`
missed its limit of 1 s at all three rates. Two checks failed on documented behavior, and were left unchanged.**

| Scenario | a00752c | 471b1c8 |
|---|---|---|
| `hot-counter` | Held. Exactly 1 to 2,069,229; longest swap 232 to 558 ms per fault | Held. Exactly 1 to 1,994,980; 153 to 465 ms |
| `lost-replies` | Held. 2,851,682 operations | Held. 2,804,758 operations |
| `churn` | Held. 30 minutes, 912 killed clients. Peaks in the middle and last thirds: 13,399 and 13,451 sessions, 164 and 167 MiB of live heap, 883 and 886 MiB of disk | Not run |
| `worker-failure` | Held. 1.8 s after the kill, 6.3 s after the freeze | Held. 1.9 s and 5.6 s |
| `lost-majority` | Held. 0 of 9,747 answered | Held. 0 of 9,738 answered |
| `disk-damage` | Held. 0 of 74,503 answered | Held. 0 of 75,299 answered |
| `kill-all` | Held. 271,452 operations | Held. 232,239 operations |
| `random-faults` | Held. Seed 628203477, 29 rounds, 617,644 operations | **Timed out before the history check.** Seed 792714217, 20 rounds |
| Simulator | **6 of seeds 1 to 30,000 failed** | **1 of seeds 1 to 60,000 failed** |
| `PlantedBugsTest` | Not run | All 30 bugs caught, the last at seed 783 |

| `membership`, with a clean audit and history each time | Cores | Later than 1 s |
|---|---|---|
| 30,000/s, a00752c | 24 | 6,756,201, by up to 33 s; 25,955/s completed |
| 10,000/s, 471b1c8 | 18 | 21 of 2,400,000, by up to 1.1 s, all while growing |
| 7,500/s, 471b1c8 | 18 | 129 of 1,800,000, by up to 2.4 s, all while growing |

In the last run the planner moved all three replicas of one shard within 4 s, so its leader went to a server that had just started. That hand-over
took 0.7 s, and is the likely cause. Commit 378a886 keeps the leader's replica in place. Seeds 60,001 to 75,000 passed on it.
After the audit, `membership --rate 10000` on it and on all 32 cores had a clean history and 4 late tasks, of up to 1.1 s, again while growing. With
more cores than before, that does not show a gain.

### The failures

| Failure | Cause |
|---|---|
| Seeds 5109, 6303, 9748, 19115, 22124 and 29680: a transaction on live shards waited for a lost one | It was redirected to shard 0 within 170 ms after that shard lost its majority, and stayed in the client's queue behind an `Attach` that never committed. The client now chooses another coordinator for unsent transactions. One that was sent still waits |
| Seed 57589: a watch skipped 9 versions | The checker is too strict. The resume buffer is per shard, and was full: it held 4,086,503 bytes from event 172 on, and the watch needed event 168. The checker sums only the values of the watched key |
| `random-faults`: two transactions were pending 180 s after the faults | The scenario waits less than the documented lifetime of a session. Both shards got a new leader 1 to 2 s after the wait began, so the sessions of a killed client were still 1 to 2 s from expiry. After a restart on the same data, both counts went to 0 as those sessions expired, so they were deferred requests, which hold no lock |

### Review of the changes since a30f54d

The review covered elections, the catch-up limit, resending behind an `Attach`, client loops, `RecordPool`, deltas and the consumer's thread factory.
It found no path to a wrong answer, and no weakened test.

- A wrong guess: relayed entries could remove the candidate, which would then lead as a non-voter. In a test no entries were relayed, because a
  follower that has the removal no longer prefers that candidate.
- After a forced recovery, a replayed transaction is dropped on a shard that lost the base of its patch. That is within the documented loss.
- `ResourceExhaustionTest` now pins the preferred leader, which it had assumed. Its quota, load and assertions are unchanged.

Not audited: separate machines, a real power loss, TLS, backups and the sandbox on processes.

## Audit of 0.2.0: gateways and sequenced transactions

A fifth model, which wrote none of the code, audited 1a4e333. The machine had 32 cores and a load average of 10 to 190 from other jobs and from
the audit's parallel runs, so lateness says little. Each check ran twice: with every client forced through a gateway, and with direct connections.

**No run on processes lost or doubled an operation, gave a wrong answer or left anything stuck. One simulator seed showed a watch that skipped
commits in a case that the manual did not list. That is documented now, and not fixed.**

| Promise | Evidence | Verdict |
|---|---|---|
| An acknowledged write survives a minority of crashes, and a crash of all servers | `hot-counter`, `kill-all`, the independent checker | Held |
| It applies once; `unavailable` means not applied; `resolve-outcome` is final | `lost-replies`; the independent checker, with a timeout of 700 ms | Held |
| Atoms and refs are linearizable; a `dosync` is atomic and strictly serializable | Every scenario; the independent checker | Held |
| Channels are FIFO, in the order of commits, and redeliver only after a taker fails | `worker-failure`, `gateway-failure`, dispatch; no redelivery in the independent checker | Held |
| A shard without a majority serves nothing, and others keep running | `lost-majority`: 0 of 229 and 0 of 231 operations answered | Held |
| An old, empty or damaged disk catches up first | `disk-damage`: no answer in any of the ten outages | Held |
| State is bounded | `churn`, for 45 s only | Held at that size |
| A watch gets every commit, within its stated limits | `random-faults`, `kill-all`; simulator seed 24630 | **Deviated**, see below |
| Data and backups of 0.1.0 open whole | The upgrade check | Held |

### Runs

| Check | Through gateways | Direct |
|---|---|---|
| `verify`, all ten scenarios at their default size | All passed | All passed |
| `bench dispatch`, 1,500 tasks/s at scale 0.02. A server and a worker are killed and frozen, all clients reconnect, and a server loses its disk | Clean audit of 115,390 tasks | The same |
| The independent checker | 298,359 operations and 71,140 deliveries, no violation | 318,114 and 75,809, no violation |

The ten scenarios also passed through gateways on acb5fb3 and c9c0d74, and directly on 0cd167a. Three dispatch runs on acb5fb3 and 0cd167a had clean audits. In
one of them, at a load average of 80 to 190, a frozen server delayed 3,043 tasks by up to 2.4 s. Three later freezes delayed none by more than 0.4 s, and the cause is not known. In
another, two of five servers were restarted 7 s after being killed, and tasks that needed their shards took up to 19.8 s.

The independent checker is a Clojure program outside the repository that shares only the TCP relay with `verify`. Twelve clients run transfers between 24 refs
on 16 shards, two of them hot, half with a put, besides swaps, reads, read-only transactions and puts. One more client takes and acknowledges. Four servers suffer
15 faults in turn: a kill, SIGTERM, long and short freezes, an empty disk, a lost majority, a kill of all, reset connections, cuts from peers or clients or both, and a cut
link, also one-way and with a third server killed. Each object carries an order-sensitive hash of its writes. The checker replays every object, searches the graph of
versions and real time for a cycle, and compares the deliveries with the order of puts and commits. After each pass it reported all five faults planted in that history.
It also passed on acb5fb3 three times and on c9c0d74 twice.

### The upgrade

0.1.0 ran the same load without a taker, wrote a backup, and was killed with 86 transactions pending.

| Opened by 1a4e333 | Result |
|---|---|
| The data directories | All 61,885 acknowledged writes were present. Of 32 unanswered ones, 3 had committed whole and 29 not at all. 36 requests counted as pending until their sessions expired, and held no key |
| The backup | All 40,594 writes that were acknowledged before the command were present, and no transaction was partial |

Two earlier runs, opened by acb5fb3 and 0cd167a, passed too. 0.1.0 refuses an upgraded directory without changing it, and a new backup. Its clients and commands are
refused with both protocol versions in the message.

### Open: a watch can skip when its client changes its server

Seed 24630 failed on 0cd167a, and the audit traced it. After an outage the leader sent a burst of about 120 watch events. The client attached through another server while they were in flight, and
ignored the old connection from then on. The leader keeps evicted events only for sessions that it knows to be disconnected, and the shard's resume buffer of 4 MiB had
dropped the first ones. So the watch got one event in place of 47, with the right final value. The manual allowed that limit only when the leader fails.
A fix needs the leader to keep events until the client confirms them. The checker is unchanged, so the seed still fails.

### A gap: `verify` never lets a server relay

Its TCP relay attributes a connection to the node in its `PeerHello`, which a relaying server passes on. A cut between two nodes therefore also cuts their relayed
connections. That is a harsher fault, and histories stay correct, but only the simulator tests relaying. With that cut, the independent checker's throughput fell by over 90%
until it ended. With a copy of the relay that lets relayed connections pass, no operation that started 3 s or more into a cut link failed.

### Failures that were the audit's own

| Symptom | Cause |
|---|---|
| Puts reported as lost | The taker took one value per round trip, and had not drained the channel in 60 s. After a restart, 50,395 acknowledged and 62,797 remaining values made exactly the 113,192 puts. It now keeps 128 takes pending |
| Deliveries reported out of order | `take!` with `on-caller?` false runs callbacks on core.async's pool, in any order. The checker now requires that the nth take gets the nth value. The same seed then passed |
| The upgraded cluster never became healthy | The directories had been copied with `cp`, and servers rightly quarantine a copy |

Not audited: the full sizes, separate machines, a real power loss, TLS, the sandbox, and shortages of disk or heap.

## Audit of delays, ordering keys, fencing, scans and TTLs

A sixth model, which wrote none of the code, audited 7013980, with all runs side by side on one machine of 32 cores.

**No history has a lost or doubled operation or a wrong answer. Nine `verify` scenarios passed at their default size, and `disk-damage` failed.**

A Clojure program outside the repository recorded the public API for about 100 s, on three servers directly and on four through gateways. The 25 faults were
kills of one, two and all servers, freezes, empty disks, SIGTERM and a frozen worker. In each history its checker caught all 17 planted errors.

| Promise that held | Both runs |
|---|---|
| Writes apply once, in one order that agrees with real time; transfers conserve their sum | 143,768 swaps, 96,532 transfers, 72,140 reads |
| Watches have no gaps | 336,832 events |
| Values arrive once: plain ones in FIFO order, delayed ones never early | 30,041 puts |
| Values of one `:key` are held one at a time, in order | 29,315 values |
| `held?` fences; a timed-out or frozen handler cannot acknowledge | 56,828 checks, 7,007 of them false; 419 refused acknowledgements |
| A scan has each object once | 224 scans of 40,000 lasting objects |
| A TTL never ends early | 1,315 expirations |

In `disk-damage`, the rollback in place answered 919 of 921 operations, where the scenario expects none. The TCP relay now lets servers tunnel past a cut link.
The logs show that the rolled-back server quarantined its files, and that the two sound servers then formed a majority through it. So the scenario's cut no longer
separates them, and has to block tunnels too.

| Test changed since 6124b7d | Verdict |
|---|---|
| `bad_function_test.clj` | **Less strict.** It allowed no election, and now passes if one of ten calls of each function causes none |
| `BenchCommandTest`, reconnection | **Narrower.** One server instead of a cluster, but an exact count |
| A cut of one link in `random-faults` | Milder, because tunnels pass. `gateway-failure` now tests them |
| `WatchTest`, `SlownessDetectorTest`, `CyclePacerTest`, lazy exception data | They follow changed rules |
| The simulator's rule for skipped watch events | Stricter |

A trial before the last changes had a clean history, but a frozen server shut down as the audit's launching shell exited, probably from SIGHUP. That did not recur.

Not audited: the full sizes, the simulator, separate machines, power loss, clock changes, TLS, backups, the sandbox, dead letters, channel TTLs,
and network cuts in the independent program.
