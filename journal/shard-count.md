# The default shard count

The default was 64 until 0.3.0, and is now [16](#sixteen-shards).

## Problem

The shard count is fixed when a cluster is created. Fewer shards make larger log entries and fewer Raft messages.
More shards spread over more servers and loops, and make each snapshot and move smaller. The default of 64 was chosen
by argument.

## Measurements

One 32-core AMD EPYC virtual machine with one disk; `--shards N --server-cores 0-3/4-7/8-11 --client-cores 12-23`.
The counts alternated, and every audit passed. *CPU wait* is the time that the virtual CPUs waited for the host.

`zipf --warmup-s 12 --duration-s 4`, three rounds (CPU wait 3.6, 0.9 and 3.8 s, each over six runs):

| Shards | Swaps/s | Server µs per swap | p50 ms | p99 ms |
|---|---|---|---|---|
| 16 | 450,697; 473,278; 451,587 | 16.2, 15.2, 15.9 | 2.2, 2.1, 2.2 | 4.7, 4.9, 5.4 |
| 64 | 338,820; 440,230; 430,080 | 21.9, 17.5, 17.4 | 2.6, 2.2, 2.3 | 13.2, 5.6, 5.2 |
| 256 | 318,038; 384,315; 356,426 | 23.5, 20.0, 19.5 | 2.8, 2.4, 2.6 | 9.4, 6.4, 6.8 |

`dispatch --rate 30000 --scale 0.25 --warmup-s 14 --duration-s 4`, one run per row. The CPU wait is each run's steal
time; that of the whole first round was 23.9 s. A rate above 30,000 means that the run was draining a backlog, which
also lowers its CPU time per task.

| Shards | Round | CPU wait, s | Tasks/s | Server µs per task | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| 16 | 1 | 5.7 | 37,792 | 219 | 856 | 1,491 |
| | 2 | 0.8 | 30,066 | 283 | 12.7 | 41.7 |
| 64 | 1 | 7.5 | 11,128 | 803 | 8,389 | 8,913 |
| | 2 | 0.3 | 29,994 | 298 | 13.0 | 30.9 |
| | 3 | 0.4 | 30,008 | 294 | 15.0 | 42.8 |
| 256 | 1 | 2.0 | 37,998 | 239 | 253 | 913 |
| | 2 | 1.4 | 42,172 | 223 | 938 | 1,622 |

## Decision

The default stays 64. On Zipf, 16 shards are 5 to 8% faster in the last two rounds, and 33% in the first, where the
64-shard run was an outlier. 256 shards are 6 to 17% slower. On dispatch, the one undisturbed run with 16 shards has the
latency of those with 64. That gain does not pay for a cluster that can never have more than 16 leaders.

Dispatch with 256 shards is undecided. Both runs had a backlog, but so did every run with a CPU wait above 1 s.

Not measured: a third dispatch round with 16 and 256 shards, the highest dispatch rate, more than three servers, and
failover time.

## Sixteen shards

Messages between shards are batched per pair of shards. With 64 shards there are 4,032 pairs, and a cycle of a few hundred tasks gives a pair less than one message.
With 16 there are 240. Five servers can still grow to 15 with a leader on each.
