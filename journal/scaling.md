# Scaling to many machines

## Problem

Throughput should stay within 80% of linear from 5 servers to 30, and reach 300,000 tasks/s on at most 60. Neither is met.
The hardware is that of [the scaling figures](figures-0.1-scaling.md). Every run was made once, several ran side by side, and none was alternated with its
baseline, so differences below about 25% are within the noise.

## Runs

Rates are in thousands a second. "~" marks an estimate from one load machine's progress; those runs were stopped without an
audit. All others passed it. Dispatch runs have uniform channels (4 per server, or 2 in the last three rows), and no counter
unless they have 4,000 clients. The builds are cumulative:

- **0**: before this work.
- **1**: restricted pushes to clients, spaced frames to peers, releases in the heartbeat's frame, 8,192 key loads per client.
- **2**: leaders are balanced while a node is down.
- **3**: one demand refill per round trip under a backlog; a client's frames up to 20 ms apart, not 10.

| Build | Servers | Shards | Clients | Offered | Completed | Note |
|---|---|---|---|---|---|---|
| 0 | 5 | 40 | 400 | 45 | 44.3 | |
| 0 | 30 | 240 | 2,400 | 270 | ~31, then ~9 | Collapsed during the ramp |
| 0 | 30 | 120 | 400 | 200 | ~86, then ~58 | Up to 45 false failure detections per node |
| 1 | 30 | 120 | 2,400 | 130 | ~45 | At most 4 false detections per node. ~90 once the puts had ended |
| 2 | 30 | 120 | 2,400 | 80 | 71.1 | Rose from ~35 to ~78 over a minute |
| 3 | 5 | 20 | 400 | 50 | ~50 | Stopped by mistake before its audit ended |
| 3 | 5 | 20 | 400 | 58 | 43.3 | |
| 3 | 15 | 60 | 1,200 | 75 | 75.2 | p50 1.3 s, p99 8 s |
| 3 | 30 | 120 | 2,400 | 95 | 62.9 | ~61 by the estimate; ~96 once the puts had ended |
| 3, half-life 60 s | 30 | 120 | 2,400 | 95 | ~73 | One virtual machine was lost at an unknown time |
| 3 | 60 | 240 | 4,000 | ramp to 300 | ~39, then ~5 | 120 channels. Collapsed during the ramp |
| 3 | 20 | 80 | 4,000 | 55 | ~21, rising to ~45 | With a power loss |
| 3 | 15 | 60 | 4,000 | 40 | 40.1 | With a power loss; 8,202 late tasks |

Uniform transfers, in a closed loop with 72 clients per 5 servers:

| Build | Servers | In flight | Completed | p50 |
|---|---|---|---|---|
| 1 | 5 | 16,384 | 138 | 88 ms |
| 3 | 15 | 49,152 | 297 | 152 ms |
| 1 | 30 | 98,304 | 440 | 203 ms |
| 1 | 30 | 24,576 | 212 | 110 ms |

The last two rows suggest that 30 servers were still limited by latency; more in flight was not tried.

400 clients on 60 machines, 5 servers, one channel, 30,000/s, with a power loss of the channel's leader:

| Build | Rate after the loss | Latest task |
|---|---|---|
| 1 | 17 to 22, until the puts ended | 12.7 s |
| 2 | 2 to 16 for 25 s, then 27. The new leader's machine lost 19% to steal | 23.3 s |
| 3 | 22 for 5 s, then 27 to 32 | 3.2 s |

Nine servers on 10 shared cores of one machine, with one killed, passed the audit twice: build 0 at 3,000/s beside other work
(12,133 late tasks), and build 3 at 2,000/s (none).

## Changes

The gains of the changes within one build were not measured apart.

- **Route pushes.** Every node pushed every route to every client: 72,000 packets per change with 30 servers and 2,400 clients,
  and as many TCP acknowledgements. Collapsed servers sent 20,000 tiny frames a second to clients. The congestion caused false
  elections, which are more route changes. Now only the old and the new leader push. Pushes of busy keys are rate limited for the
  same reason; they were not shown to be part of the collapse.
- **Frames to peers.** Each loop sends link messages to every peer. `PeerLane.spaceFrames` took a server's frames to peers
  from about 20,000/s to 7,000–12,000/s. It is off below a commit latency of 8 ms and with fewer than 5 peers.
- **Balancing while a node is down.** The planner waited for the lost node, so the channel's new leader kept its other shards. It now
  sheds them. This alone did not help in its one run, where moves were complete only after 22 s. The probable cause is that
  each false failure detection pauses the planner for 5 s.
- **Demand under a backlog.** Demand is met at once, so "half has been used" was nearly always true. The channel's leader received
  27,000 frames a second. A backlog thus lowered the capacity that had to drain it. With build 3 it received 19,000 at a higher rate.

## Wrong guesses

- Packets between peers were the main suspect. Packets to and from clients mattered more.
- Overload was meant to measure capacity. Puts are cheap and never refused, so they take the network from the workers, and a
  higher offer completes less. The 30-server figure therefore understates the highest rate that would hold, which was not found.
- Link acknowledgements at 240 shards and the number of sessions were suspects, but neither was prominent in a profile.
- `simulate contention` with 1,800 clients and 25 ms commits printed nothing in 4 minutes.

## Open

- **Clients learn hot keys too slowly.** With thousands of clients each one rarely hears from a shard, and a load expires in 10 s.
  A misrouted transaction takes a hot key's lock for itself. This would explain why rates rise for a minute or more. A half-life
  of 60 s gained 20% in one run. It was not adopted, because its cost when the hot keys change is unmeasured.
- **The common coordinator.** At 45,000 to 60,000/s one loop was 49% to 69% busy, against about 20% for the other loops of its node. It is
  probably the coordinator of contended keys, and would saturate near 100,000/s.
- **The mesh of connections.** 4,000 clients cost an idle server 9,600 incoming packets a second. Linear scaling on this network
  needs clients that talk to a few servers, which forward in batches. That adds a hop, and was not built.

## After the contention fix

`hot-keys.md` describes redirection and the fixed common coordinator, which address the first item above. One run each, on commit 46a1501
without the change to leader moves of 31e4ea3:

| Work | Servers | Offered or in flight | Completed per second | Note |
|---|---|---|---|---|
| Dispatch, 2,400 clients | 30 | 130,000/s | 61,200 | The same as before |
| Transfers | 5 | 32,768 | 244,000 | p50 118 ms, p99 338 ms |
| Transfers | 15 | 98,304 | 314,000 | p50 168 ms, p99 2.1 s |
| Transfers | 30 | 196,608 | 474,000 | p50 303 ms, p99 2.2 s |

On commit 98c5119, dispatch completed 54,000 of 58,000/s on 5 servers and 72,400 of 95,000/s on 15. A first attempt at those two runs
never started, probably because servers of the previous cluster were still running and took the fresh ones in.

The simulator had predicted 100,000 dispatches/s at commits of 25 ms. On the machines the round trip between servers was 25 to 35 ms, so
a commit took longer than that. Each server received 9,000 to 18,000 frames a second from clients and about as many bare
acknowledgements, its tunnel used 66% to 83% of a core, and its loops 18% to 38%, except 62% for one loop, probably that of shard 0.
Handlers in `dosync` still outnumbered those in `deref` ten to one.

Twice the transfers in flight raised the figure for 5 servers by 77% (together with the newer code) and the others by under 10%. With two
transfers in flight for every three refs, the larger clusters probably wait for locks.

Relaying clients through one server each would cut their packets several times. It was designed and not built: it needs flow control per
relayed connection, a way to pass on the client's identity, and much faster detection of a frozen relay, and it only helps on a network
that is limited by packets.

## With TLS, value deltas and client loops

All runs are on commit 471b1c8, with mutual TLS and default JVM options, in the order below; all passed their audits. Rates are in thousands a
second. The first two ran at the same time, on machines taken in order. One of the 30 servers lost 4 cores to steal, so the later runs had their
servers on the machines that had shown the least steal. The last three ran alone, on the same machines.

| Work | Servers | Clients | Offered or in flight | Completed | p50, p99 | Steal per server: median, most (cores) |
|---|---|---|---|---|---|---|
| Dispatch | 30 | 2,400 | 90 | 69.0 | 13 s, 28 s | 0.2, 4.1 |
| 60 machines, power loss | 5 | 400 | 30 | 18.7 | 47 s, 66 s | 0.3, 1.1 |
| Transfers | 5 | 72 | 32,768 | 217 | 129 ms, 449 ms | 0.1, 0.5 |
| Dispatch | 15 | 1,200 | 90 | 72.7 | 10 s, 18 s | 0.1, 1.2 |
| Dispatch | 5 | 400 | 62 | 62.0 | 245 ms, 545 ms | 0.0, 0.5 |
| 60 machines, power loss | 5 | 400 | 30 | 30.0 | 226 ms, 729 ms | 0.0, 1.0 |
| Dispatch | 5 | 400 | 76 | 68.0 | 3.8 s, 16 s | 0.1, 0.7 |
| Ten times the data, power loss | 15 | 4,000 | 45 | 45.0 | 237 ms, 1.2 s | 0.1, 1.2 |
| Transfers | 15 | 216 | 98,304 | 393 | 213 ms, 700 ms | 0.2, 0.6 |
| Transfers | 30 | 432 | 196,608 | 551 | 299 ms, 1.1 s | 0.1, 0.7 |
| Dispatch | 30 | 288 | 135 | 130.8 | 2.4 s, 8.7 s | 0.0, 0.8 |
| Dispatch | 30 | 2,400 | 95 | 86.9 | 4.2 s, 15 s | 0.1, 0.9 |

- **The number of clients is still the first limit.** The last two rows differ only in the clients and the offer.
- **The common coordinator is probably the next.** With 288 clients the loop of shard 0 was 84% busy, and no loop of another server above 50%.
- **Dispatch is further from linear at 15 servers than before** (36%, from 45%), because 5 servers became faster and 15 did not. Transfers are
  closer to linear partly because 5 servers were slower (217 against 244).
- **The two runs on 60 machines disagree.** Steal on the servers was similar, and the load machines were about half idle in both. The first ran
  beside 66 busy machines and the second beside about 44. The first had about twice the round trip from the channel's leader to its peers, and more
  false failure detections. The cause was not isolated.
- The highest rate that holds with 4,000 clients was not searched for: 45,000/s was the only rate tried.

Nine servers on 10 shared cores of one machine, on commit a00752c with TLS and one server killed, held 2,000/s with a p99 of 350 ms and no late task.
