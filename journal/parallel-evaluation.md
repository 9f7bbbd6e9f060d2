# Parallel evaluation within a shard, and runs of swaps

## The problem

A prototype with one log, which evaluated independent calls on three threads, needed 23 to 26 µs per task. The product with 16 shards needs about 100,
and with one shard it is bound by that shard's loop. The loop also bounds a hot counter, and the transfers whose busy keys share a pool.

## Measurement

One idle 32-core AMD EPYC VM, JDK 17, three alternating runs of 5 s after 9 to 20 s of warm-up. All audits passed. Two benchmarks ran at a time, and shared the disk:

| Benchmark | Options | Cores |
|---|---|---|
| `bench dispatch` | `--mode async --in-flight 4096 --scale 0.1 --worker-processes 2` | 4 per server, 8 for the clients |
| `bench hot-counter`, `zipf`, `transfer --pattern zipf` | 1,024 in flight unless noted | 7 shared by three servers, 5 for the clients |

The rates are therefore not comparable with those beside the peers. Identical runs differ by up to 30%, and those of the transfers by a factor of 2.3.
One version had both changes below. Dispatch and transfers have few consecutive swaps on one atom, and ordered calls are never evaluated in parallel.

## Parallel evaluation: rejected

Commit b8b3ad2c has it, and 9fa0b27c reverts it. The loop copies the predicted objects of a batch's calls that share no key, and two further threads
evaluate those calls on the copies. At a call's turn the loop compares what the run has read with the state. It takes the outcome if they are equal, and
otherwise evaluates the call itself, with the same seed and clock readings. A batch is up to 128 messages of one packet, or the attempts that one cycle's grants complete.

| | Serial, 1,000/s | Parallel, 1,000/s | Serial, server µs | Parallel, server µs |
|---|---|---|---|---|
| Dispatch, 1 shard | 46.6, 40.3, 38.1 | 48.3, 42.2, 39.0 | 59, 65, 68 | 63, 71, 81 |
| Dispatch, 3 shards | 63.7, 55.2, 54.9 | 60.1, 65.5, 64.9 | 78, 93, 93 | 90, 83, 82 |
| Dispatch, 16 shards | **95.2, 73.4, 90.3** | 61.0, 71.3, 86.6 | 92, 123, 101 | 151, 118, 104 |
| Zipf transfers, 16 shards | 81.4, 35.2, 60.6 | 24.7, 34.1, 56.6 | 58, 186, 97 | 264, 187, 94 |

**16 shards with serial evaluation are the fastest.** One shard gains 2% to 5% in each pair, for 8% to 18% more CPU time. Three shards may gain 18%, but lost the first pair,
and stay below 16. During the first parallel round the host withheld 18 CPU seconds, against 1 to 7 in the others. One shard uses a third less CPU time per task than 16, at half the rate.

We expected 40% with one shard. The cause is not a lack of independent calls: in a run on a busy machine, 56% of all calls were started early and 45% used that outcome,
and 40% of the calls are swaps of the counter. We did not profile it. The loop still decodes, admits, copies, compares, computes deltas, logs, replies, and serves the channel and the reads,
and it now reads each outcome from another core's cache. The prototype with one log has no deduplication and no limits.

The commit is not hardened. It has threads of its own, an early run has no deadline and is charged to no client, its copies are in no memory account, and the simulator does not run it.

## Runs of swaps: kept

In a58db672, the swaps that follow each other in a packet share one admission, one lookup, one store and one command. Each is still evaluated within its own limits, and has its own
result and reply. A lone swap takes one more byte of log.

| Hot counter | Before, 1,000/s | After, 1,000/s | Before, server µs | After, server µs |
|---|---|---|---|---|
| 1,024 in flight | 264, 213, 232 | 300, 242, 252 | 8.2, 11.6, 9.2 | 5.6, 6.9, 6.7 |
| 8,192 in flight | 469, 354, 466 | 650, 672, 715 | 4.8, 6.3, 5.0 | 3.0, 2.9, 2.8 |
| 1,024, with cycles of 150 µs instead of 700 | 296, 300, 336 | 384, 393, 432 | 7.9, 9.7, 8.1 | 6.1, 6.0, 5.2 |

**The rate at 1,024 in flight did not double.** It is bound by the round trip of 3 to 4 ms, not by the loop, which handles 2.7 times as much with 8,192.
A swap waits for the end of several cycles, and a loop with a backlog keeps each open until its deadline. Shorter cycles gain 28% to 71% here. They were not adopted, because we did not measure their cost for other loads.

On Zipf keys, which form no runs, the rate was 280,000, 258,000 and 259,000/s at 13 to 16 µs, and with the short cycles 254,000, 287,000 and 363,000/s at 15 to 21 µs.
In one profile on a busy machine, requests took a third of the loops' time there, and cycles, replication and ticks the rest.
