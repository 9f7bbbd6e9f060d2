# Tests of costs and races

## The problem

No test bounded what a dispatch task costs, so 0.3.0 made transactions that put 3 to 7 times slower before anyone measured it. And the simulator
switches threads only between tasks, so it cannot lose a wake-up between the network loop and a shard loop.

## Costs

| Option | Verdict |
|---|---|
| Counters in production code | Rejected: they cost time on every message |
| Counters in the simulator's checked state machine | Rejected: it also hashes states, which is slow at 30,000 transactions a second |
| A wrapper around the leader that decodes each entry (`CostMeter`) | Chosen. It counts by type, and production code is unchanged |

Hops are measured, not counted: with `--hop-ms`, every packet takes the same time and the disk none, so the median latency of single tasks divided
by that time is the number of hops. It gave 16.5 ms at 1 ms, and reading the protocol gives 16 hops.

The first figures, at 3,000 tasks a second on 16 shards, were 4.65 client messages, 6.60 link messages, 10.96 commands and 598 log bytes per task.
The put patterns reproduce what real processes showed: 3.4 votes per transaction on 4 of 64 channels, and 7.0 grants and 0.48 aborts in a `doseq`.

## Races

`ExchangeRaceTest` runs the production `Exchange` and `LoopPort` under Lincheck, for 1,000 interleavings per case. Each case was checked by removing one line of the protocol.

| Removed | Found |
|---|---|
| The second look at the mailbox after a loop stops reading | Yes, but only if the loop's previous cycle had no output. Otherwise that output starts a cycle, which finds the message |
| The look at the output flags when a paced cycle ends | Yes, but only once the case starts after the cycle's flush. From the start of the cycle, 1,000 interleavings missed it |
| The second look at a requested wake-up | No. The end of the cycle follows anyway in this model, so that case was dropped |

So a passing case says little about a window that opens many steps after the threads start. Give each window a case that starts just before it.

Two first versions failed for reasons of the test: Lincheck calls `equals` on AssertJ's objects, which throws, and timers that are always due make a paced loop spin.

## Races that Lincheck missed

After [the pool of threads](loop-pool.md) had replaced the paced case, four races were planted. The two Lincheck cases found none, and 10,000 interleavings did not find the first either.
A third case now enumerates every order of whole tasks, with preemption at each callback. Each row is one or two runs, outside Maven.

| Planted race | Found by |
|---|---|
| The flag of the output task is cleared after the cycle | The enumeration |
| `needsSync` is cleared after the sync is requested | The enumeration. A limit of five chosen tasks missed it, so it has none |
| `needsSync` is set after the output task is queued | The enumeration |
| The flag of the read task is cleared after the last poll, with no callback in between | Lincheck, but only since the test's loops call back into their node. The reason is unknown, so a pass of those two cases is weak evidence |
