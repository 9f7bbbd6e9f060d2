# One placement controller and one transfer budget

## Problem

The loss of a server made almost no task late, but what followed did: 66,000 to 255,000 tasks in a rebuild, and 1.4 million in a
rolling restart. A server that was starved of CPU kept its leaders (14 before, 13 after), because the planner counted inputs.
Two deciders moved leaders: the planner changed a shard's preferred leader, and each leader handed over to the preferred one or made
itself preferred. A reserve, a warm-up ramp and three rate limits corrected them (`failover.md`).

All runs below were made once, on one machine whose 32 cores other work kept at a load of 50 to 220. **Their latencies mean little.**
The counts of moves do, and the noise was a useful test.

## The signal

| Option | Result |
|---|---|
| The delay of a probe through the network thread and a loop's input | Rejected by argument. A shard that saturates its own loop delays the probe on any server, so it would be handed on forever |
| Lateness of a loop's timer | Sees a pause or a quota. It misses a loop that shares its core, because timers run between slices of input, and it counts a slow function as slowness |
| Cost per input, compared between servers | Rejected: it depends on batching and on the functions, and a server without leaders has no figure |
| **The time in which a loop had work but did not run**: the larger of its timer's lateness and its busy time, minus its thread's CPU time | Chosen. Its own work cancels out |

That figure was not enough under a quota. A busy loop subtracts 20 ms of CPU time from a lateness of 50 ms, which is barely above the limit,
and a simulated call took 1,088 ms. With the lateness of the control loop, which has no work, the slowest took 321 ms.

A cold JVM is not starved; its work costs more. That shows in the wall time per shard, which is the planner's weight.

The sync delay was first the age of the oldest unsynced record at each tick of 25 ms. With all disks equally slow, one server measured 25 ms and
the others 0, and three leaders moved. Subtracting half a tick fixed that, and missed a disk with syncs of 50 ms. The WAL's thread now
takes the time.

## When a server is slow

| Rule | Hand-overs for slowness in a run of 2 minutes |
|---|---|
| Its delay exceeds 25 ms plus three times its peers' current median; slow servers act while they are a minority | 297 |
| Its delay exceeds 25 ms plus twice the median of its peers' *recent peaks*; a server does not become slow if that would make a majority | 44, of which 13 were off the server that the run had slowed |

The first rule failed in three ways. Noise reached the servers in turn, so each was the worst for a moment. A server without leaders
has little delay, which lowered the bar for those that had taken its work. And a server that had been outvoted emptied itself later, with a delay of 0.

## Who decides

A planner on one node would need two rounds, or 500 ms, to react, and may itself be the slow or stopping node. So every node
sends its measurements to all, and one that must be emptied runs the same planner for its own shards. Moves for balance stay with one
node, or several would fill the same target. The member order now only decides elections, and a hand-over writes no entry.

The budget of moves is in utilization, 0.05 of a loop a second, so it is also the ramp for a restarted server. One use of uptime remains: a server
that is emptied gives its busiest shard to the JVM that has run longest. A server that has led nothing has no measurement of how cold it is.

## Why the last learners waited

Four causes, from reading the code. The first has a test; their shares of the 52 s that were seen on separate machines were not measured.

1. **A learner was sent the log that its snapshot already covered.** It acknowledged the leader's base index, not its snapshot's, so the leader read every
   retained entry from the disk, with one or two reads each, and the learner discarded them.
2. **The published snapshot is old.** The WAL holds up to three times the state, and a leader that still had its whole log sent that instead of a snapshot.
   The log of a channel's shard is many times its state.
3. **Snapshots moved one chunk per round trip**, with a hand-off to a background thread at each end, and two at a time per loop.
4. **All 38 shards ran at once**, so the logs that waited grew, and no shard finished early.

## The transfer budget

| Option | Result |
|---|---|
| The receiver grants credit | Rejected. An empty server leads nothing, so clients wait for the senders |
| A window alone | A window that is small enough for the shared connection cannot outrun a busy shard's log at a round trip of 25 ms |
| A token bucket that is refilled on each tick | Sends a tick's worth at once, or limits an idle shard to one burst per tick |
| **Each sender paces chunks of 64 KiB with a timer, at a rate that follows its commit latency** | Chosen |

The rate has a floor of 8 MiB/s, because the time without redundancy is a risk too. New entries of the shard are free, so a catch-up
always gains. A voter that commits wait for is not limited.

## Results

The simulator (`SteadinessTest`): five servers, 500 calls a second of 3 ms each, a quarter of them on one shard. The fault is on that shard's leader.

| Case | Slowest call, ms |
|---|---|
| A pause of 150 ms; no leader moves | 158 |
| A fifth of a CPU for each thread | 452 |
| 20 ms of every 100 ms | 321 |
| Syncs of 50 ms on average | 25 |
| Rebuild | 46 |
| Drain and return | 30 |
| Rolling restart | 210 |

`bench dispatch` on five servers. The runs differ in rate, data and noise, so they are no comparison. All passed their audit.

| Build | Fault | Tasks/s; atoms | Machine's load | Result |
|---|---|---|---|---|
| Before | Rebuild | 10,000; 1 million | About 50 | 12.6 s from the first learner to the last voter; the first voter after 3.8 s |
| First rule | Rebuild | 10,000; 1 million | 170; 30 s behind throughout | 21.3 s. All but one shard took 12.6 s; that one was probably the channel's, with its backlog |
| Final | Rebuild | 6,000; 2 million | 210; behind throughout | 17.3 s for 500 MiB; the first voter after 2.6 s. 31.9 s with the start of the JVM |
| Second rule | 20 ms of every 100 ms | 6,000; 1 million | 130 | Emptied within 0.3 s of the verdict. 8,140 late tasks, the latest at 1.8 s |
| Second rule | Rolling restart | 4,000; 0.5 million | 90 | 45 s. 507 late tasks, the latest at 2.6 s |

On this machine servers that no run had slowed were still found slow, two to seven times a run, with delays of 39 to 170 ms, and got their
leaders back afterwards. A run without a fault, at a load of 200, found none slow but made 30 moves for balance in 2 minutes: 22 in the first
31 s, nearly all off one server, and 8 later, of which three moved shards that had moved before. Wall time per shard is that noisy
when threads wait for cores. The target of no late task at 30,000/s was not measured.

## Not built

- **The network thread's utilization** is not a weight. It follows the traffic of the shards that the server leads and of its gateway.
- **A budget at the receiver.** It gets two shards from each sender, so a large cluster can send one server more than a small one does.
- **Bandwidth in the simulator.** The rate control has a unit test only, and has not met a slow network.

## Second design: counts instead of wall time

Weights of wall time follow the host's speed. Five servers at 30,000 tasks/s on one machine made 16 moves before the first fault.

| Option | Verdict |
|---|---|
| Higher thresholds | Rejected by argument: hosts differ by a factor of 2 |
| Inputs per shard | Rejected by argument: slow functions would need a second signal |
| **Equal numbers of leaders; utilization only above 60% of a loop** | Chosen. `PlannerTest` makes no move while costs vary by a factor of 2. The busiest shard's server keeps more leaders than before; that cost was not measured |

Two changes concern slow servers. Both come from reading the code, and neither was measured alone.

- The delay's excess over its limit is integrated. With quiet peers, 80 ms counts within 125 ms, and 30 ms only after more than 1 s.
- A slow leader tells its successor to stand without waiting for an acknowledgement, which would arrive behind its backlog.

With all of this, and other changes to the data path, a slowed server on separate machines made 2 tasks late, against 110 (one run each).

## Stalled disks and lost zones

| Problem | Change |
|---|---|
| A server whose disk hung still answered pings, so it was never replaced | Time down and time stalled count together toward `replacement-delay-ms`. A stalled node does not plan, since its background threads can hang too |
| `/livez` passed for it | It fails after 30 s without a sync. A shorter limit would restart all servers on one network storage at its failover |
| `status` took the servers of a lost zone for down, which suspended all moves in its plan, while the planning server saw them as leaving | A node without replicas suspends nothing, and a node with replicas only the moves for equal counts |
| The planner counted distinct zones, so three of five replicas could share one | It counts pairs of replicas in different zones |
| With many moves in progress, a shard could add a replica and remove the same one, repeatedly. The new tests of zones found it | Removals are chosen after the moves in progress are counted, and moves over zones come first |
| With nine servers in three zones, a quarter of the clients had their gateway and standby in one zone | Neighbours in a client's ranking are in different zones |

While a replica moves inside a zone, that zone has two of four voters for up to one planning round. Only joint consensus would remove that window.

## A test at the limit of slowness

`SteadinessTest.evacuatesAServerWithASlowDisk` failed at 1d38e570, and passed after an unrelated change of the cycles. The failure repeats there, and is no race.
The test's disk takes 0 to 100 ms per sync. The simulator waits first and then syncs all that was appended, so a record waits only for the rest of one delay, and `SyncDelayMeter`
samples that every 25 ms. Its median was mostly 25 ms, which is the limit itself, so the excess added up too slowly for the test's 2 s. It now reads 25 to 50 ms, and the server is slow after 1.3 s.
Any change of the random draws can bring the failure back. On a real disk a record also waits for the next sync, so a simulated sync should take its batch before its delay.

That would change every seed of the simulator, so the test has a fixed delay instead. The time until the server led no shard, for 8 seeds:

| Delay of a sync, ms | Mean wait of a record, ms | Time, s |
|---|---|---|
| Random, 0 to 100 | 33 | 0.82 to 2.05 |
| 50 | 25 | 3.3 to over 8 |
| 67 | 33 | 0.71 to 0.94 |
| 100 | 50 | 0.60 to 0.66 |

It uses 67 ms, which has the mean wait of the random delay, and allows 1.2 s instead of 2 s.
