# Gateways and cycles

**Replaced in part.** A [pool of threads](loop-pool.md) has replaced the server's fixed threads, its pacing and its spinning.

## Problem

Release 0.1 (4f8c142) spent 445 to 460 µs of server CPU on a dispatch task. Every client had a connection to every server, and every
loop to every peer's loop, so a frame held one or two messages. Ten mechanisms tried to merge them. A profile with 400 clients had 15% in
spinning, 17% in socket calls, 15% in transactions' messages, 11% in followers' applying, 6% in the WAL and 6% in the collector.

## Roofline per task

Three servers, 400 clients, 30,000 tasks/s. The unit costs are estimates from that profile; the last column is 1a4e333.

| Item | Least | Unit cost | Least µs | Measured |
|---|---|---|---|---|
| Client frames in and out: a producer's put shares with nothing | 2.4 | 5 to 25 µs | 25 | 3.2 data packets, peers included |
| Cycles per server, at 1 ms | 0.1 | 260 µs: frames to peers, wake-ups, a sync | 26 | 0.7 to 1.5 context switches |
| Log entries: one per shard and cycle | 2 | 7 µs on three replicas | 14 | |
| Leaders: about 9 commands and one function | | | 35 | 49% of the CPU |
| Followers | 2 | 15 µs | 30 | 16% |
| Bytes | 4 KB | 8 copies | 4 | 7.2 KB |
| In all | | | about 135 | 203 to 241 µs |

## Design

- One network thread owns all sockets, with one connection per peer. Threads pass bytes in envelopes.
- A gateway forwards a client's bytes, with credit in both directions, and announces a route whenever messages may have been lost.
- A cut link is bridged by a tunnel through a third server. Numbered streams over a relay were rejected on paper: after a restart
  they need a handshake of their own, and a tunnel inherits TCP's.
- The shards stay. Fewer logs need a migration, and 16 shards saved only 19 µs (below).
- Rejected on paper: running a loop's work on the network thread when it is small, because one slow function would stop every shard.
- A window of unacknowledged frames between servers does not batch on a fast network, where the acknowledgement takes 50 µs. So there are
  two rules and not one: the length of a server's cycle, and a client's window. The client's loop has a third; see `client-cost.md`.

## Measurements

One 32-core machine, 30,000/s, single runs unless several figures are given. Blocks are from different machines.

| 400 clients, a tenth of the data, lock protocol (45ed13c) | Server µs | p50 ms | p99 ms |
|---|---|---|---|
| Cycles of up to 0.75 ms (chosen) | 246 | 76 | 155 |
| Up to 1.5 ms | 222 | 86 | 158 |
| Up to 0.4 ms | 268 | 54 | 108 |
| Direct connections instead of gateways | 246 | 93 | 185 |
| Two loops instead of four | 226 | 64 | 106 |
| Two loops and 16 shards | 207 | 62 | 102 |

| 400 clients, full data, alternating | Steal | Per second | Server µs | Client µs | p99 ms |
|---|---|---|---|---|---|
| Locks (4e46cdf) | 49%, 39%, 0.1% | 9,610; 17,254; 29,966 | 494, 274, 225 | 553, 445, 343 | 41,157; 18,481; 91 |
| Sequencing, a cheaper client and generated codecs (6d19e7e) | 34%, 0%, 0% | 25,917; 29,902; 30,007 | 244, 203, 214 | 342, 246, 261 | 3,375; 80; 81 |

| 16 clients, a quarter of the data | Server µs | p50 ms | p99 ms |
|---|---|---|---|
| 4f8c142 | 461 | 7.8 | 19 |
| Paced cycles and a client window (b2e8f9c) | 217 | 23 | 41 |
| The window alone | 322 | 11 | 29 |
| Neither (1a4e333; another machine, steal 1.1%) | 338 | 15 | 64 |

So few clients got neither, until [pacing by commit latency](#pacing-by-commit-latency). The last row does not confirm that the window was a cost.

| Pinned, 1,024 in flight, per second | Counter | Zipf | One at a time, p50 |
|---|---|---|---|
| 4f8c142 | 529,000 | 406,000 | 0.45 ms |
| b2e8f9c, on the same machine | 307,000 | 332,000 | 0.46 ms |
| Slices of 1 ms, 250 µs, 100 µs, and 100 µs without spinning | 300,000; 338,000; 336,000; 342,000 | | |
| 1a4e333 | 313,000 | 329,000 | 0.52 ms |

Without spinning the three servers used 2.1 cores for the counter instead of 6.5, at the same rate. The test for a pipelined caller that
followed (messages per cycle) did not stop the spinning in this workload: 19 µs per swap remain.

`bench features` on the machine of those first two rows, asynchronous, 4f8c142 against b2e8f9c: swap 179,000 and 224,000; deref 453,000 and 563,000;
2 refs 60,000 and 94,000; 20 refs 5,790 and 4,570; channel 84,000 and 63,000; `alts!` 5,070 and 3,570. Blocking swaps took 0.42 and 0.49 ms.

| Five servers, TLS, lock protocol, steal of 13% to 15% on the load machines | Client packets per task | p50 ms | p99 ms |
|---|---|---|---|
| A window that any frame of the server opens, for at most 1 ms | 2.3 | 148 | 319 |
| For at most 4 ms, with longer cycles allowed | 2.1 | 172 | 283 |
| Cycles of 2 ms: 1,700 packets a second from peers | 2.2 | 155 | 264 |
| Cycles of up to 1 ms | | 126 | 217 |
| Strictly 6 ms between frames, and replies sent early | 1.7 | 126 | 252 |

The floor there had 34 and 65 ms. The window of one round trip, with the sleep of the client's loop, gave 0.75 packets per task on 1a4e333.

## Pacing by commit latency

Single runs on one 32-core machine with a quarter of the data, after 6124b7d. Its steal varied from 0.3% to 26%; runs above 4% are left out.
Temporary probes timed each stage. The first three changes were only measured together; the shares are from profiles.

| Change | Cause | Effect |
|---|---|---|
| Followers apply 128 KiB or 5 ticks at a time, not 16 KiB or 1 tick | Each batch woke another thread, whose cache lacked the shard | Applying and its wake-ups: 16% to 11% of the CPU |
| Mailboxes copy in bulk, and keep 4 spare buffers | Codecs waited for lines in other cores' caches. Growing new buffers was 11% of all allocation | `readVarLong` stayed at 7% of the counter's leader, so the first cause is unconfirmed |
| Clients give way to other input after 200 µs, not 2 ms | The acknowledgements of a burst queued behind its requests, so 1,024 swaps moved as one convoy and the loop was 62% busy | Counter, with the two above: 352,000 to 414,000/s |
| Clients' frames are written while the loops work | Reading, working and writing in sequence stretched a cycle | 400 clients, with the three above: p50 44 ms and 244 µs. Before, with full data: 80 ms and 268 µs |
| Cycles follow the commit latency, not the number of clients | 16 clients were never paced, so saturated servers ran 6,000 to 9,000 cycles a second | See below |

| Highest rate, `--mode async`, pinned | Per second | Server µs |
|---|---|---|
| 4f8c142 | 62,800 | 158 |
| 6124b7d | 47,200 | 183 |
| The same with the parallel collector | 56,600 | 150 |
| The first four changes | 47,500; 50,300 without the third | 178; 157 |
| With fixed cycles of 0.7 ms | 63,000; 68,300 on JDK 25 | 112; 107 |
| The same with 6 loops on 4 cores | 58,000 | 133 |
| With cycles by commit latency (chosen) | 67,200 | 116 |

At 30,000/s with 16 clients that rule trades a p50 of 13 ms and 332 µs for 22 ms and 253 µs. With 400 clients, cycles of 0.4 ms gave 41 ms and 260 µs, and
two loops 204 µs with a backlog. No setting reaches 150 µs or a p99 of 25 ms there. A commit takes about four cycles, and a read or swap about nine.
On five machines, halving the cycles cut a commit by a fifth, so their limit fell from 1 to 0.65 ms. A client window of a half or a quarter of the round trip changed nothing.

Three alternating runs on a quiet machine, 6124b7d against all five changes: the highest rate rose from 52,600–61,700/s at 152–169 µs to
63,200–68,800/s at 119–120 µs, and the counter from 392,000–430,000/s to 476,000–486,000/s.

Servers allocate 40 to 58 KB per task. Young pauses take 12 ms on 8 cores, and 15 to 36 ms every second on 4 saturated ones.

| 1,024 in flight, per second | Counter | Zipf |
|---|---|---|
| 4f8c142 | 672,000 | 490,000 |
| All five changes | 524,000 | 426,000 |
| With 150 µs of spinning after each unpaced cycle (rejected) | 512,000 | 465,000, for 29% more CPU |

Before JDK 23, checking a class against two interfaces in turn writes a field that all threads read (JDK-8180450). An agent counted 60 such writes per task
in the servers, and the counter ran 21% faster on JDK 25. One site on the path of every request is gone; its gain was not measured.

On 30 servers, 2,400 clients that were given every address took 80 s to start, with 72,000 TLS handshakes. A client now tries three seeds at a time.

## Wrong guesses

- A window that opens at any frame from the server saves nothing: a client with a stream of replies sends as many frames as it receives.
- A hop was expected to cost half a cycle. A commit takes about seven cycles, because a loop that misses the flush and a sync each wait for the next.
- Cycles were expected to last their minimum. With 400 clients the network thread's system calls make them last 2 ms on one machine.
- The client's window was blamed for the counter's lower rate. Removing it changed nothing.
- The channel's loop was blamed for the highest rate. The saturated loop is the one that coordinates the busy keys, on 3 servers and on 30.
- With a twentieth of the data, whose keys are hotter, 9ca5f6c built a backlog with 16 and with 400 clients. Those runs had timing probes, and were not repeated.

## Not built

- Client sockets on threads of their own, which would shorten the cycle.
- A read that a follower confirms in parallel.
- A one-way flow in `replica`. Only the traffic of `node` has one.
- A separate connection for snapshots.
- Gateway against direct at 5 and 30 servers, and each old mechanism switched off by itself: they were deleted together.
