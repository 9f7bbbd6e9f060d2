# A failed leader's last message cancelled the election

Known from the measurements: losing a server made 349 to 33,516 tasks later than 1 s. The worst run was a kill, and its latest task took 2.2 s.

## Cause

The control loop reports a closed connection at once, while the leader's last entries can still be queued for a shard's loop. Such an entry made a
candidate a follower of the dead leader again, and the failure is reported only once. If that happened to one follower, the other stood 250 ms later.
If it happened to both, the shard waited for the election timeout of 2 s. The race is older than 0.2.0.

## Fix

A replica ignores a leader whose node is down. `RaftReplicaTest.lateEntryOfAFailedLeaderDoesNotDelayTheElection` failed without the fix. There is no cost.

The first attempt stored the entry and then restarted the election. An entry that arrived between a pre-vote and its vote then made the candidate lose.

Time until all 30 shards of five simulated servers had a leader, under a closed loop of writes, in virtual ms as median, 90th percentile and maximum:

| Fault | Before | First attempt | After |
|---|---|---|---|
| 150 kills | 2, 4, 2,051 | 2, 3, 259 | 2, 3, 6 |
| The same; survivors are paused half of the time, for up to 60 ms | 48, 263, 2,077 | 35, 97, 157 | 35, 98, 233 |
| 30 power losses | 244, 272, 274 | The same | The same |
| The same, with those pauses | 444, 522, 591 | The same | The same |

## What is not explained

The stall fits the kill's 2.2 s, but the runs on separate machines were not repeated. It does not explain the late tasks after a power loss or a cut, or
those of `verify membership --full`, and no other stall was found. A patched `simulate contention` ran 1,500 transactions a second from 400 clients, through eight events of each kind:

| Event | Latest transaction, ms |
|---|---|
| Kill and restart | 82 |
| Kill, and return with an empty disk | 85 |
| SIGTERM and restart | 82 |
| Drain and return | 80 |
| Power loss and restart | 337 |

At 30,000 a second with commits of 10 ms, the latest after one power loss took 625 ms. The simulator charges nothing for computation, so a lack of CPU time
remains the suspect. No test shows it.

On 4 cores, `verify membership` had no late task at 100 a second. At 1,000 a second, tasks were late from the start until a backlog had drained at 40 s,
and none was during the rolling restart. Each ran once, and neither showed a stall.

`SteadinessTest`'s cluster does charge for computation. With 11% of each CPU withheld, as on the measured machines, the latest call took 39 to 76 ms
after a kill of the busiest server, and 305 to 479 ms after a power loss (six seeds each). So that model does not show the late tasks either.
