# Routing to pools

## Problem

A busy key changed its coordinator for most of its transactions. Each change takes three commit times, and the waits chained across shards while the loops idled.
With commits of 15 ms, dispatch had a p99 of 413 to 618 ms. Zipf transfers took over 1.4 s at 30,000/s, and transactions that put ran at a fifth of the rate of 0.2.0.
Keys could follow a heavier key's coordinator, but only if that owned one of the transaction's keys. This entry covers who decides on a move and how transactions find a key; [the moves](key-moves.md) have their own.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Each owner plans its own keys from the server's table | One planning node | A pool needs to publish only one number, its limit on keys. Nothing fails over |
| A pool sets that limit from its own utilization | The mean utilization of all loops | A pool that also leads a busy channel has much less room than the mean |
| A put key is pooled by routing alone | Moving it like an object | The channel's shard must grant room anyway, and one coordinator's attempts share that grant. A lost pool can then be bypassed |
| A key leaves its pool when its own rate falls | One threshold with hysteresis | The threshold depends on the time of a hand-over, which pooling itself shortens |
| The coordinator reroutes a waiting attempt | The participant refuses it | It needs no message, and the coordinator sees all keys |
| Ordered calls go to the home | One origin per key while a call is unanswered | It needs no state per key in the client. Such calls on a pooled key pay a round between shards |

## Results

`simulate contention`, 16 shards, 400 clients, p99 in ms for seeds 1 to 3. Virtual time has no noise. The figures for 0.3.0 are earlier runs with 64 shards, so the first step includes the shard count.

| | 0.3.0 | Pools | And rerouting of waiters |
|---|---|---|---|
| Dispatch at 30,000/s, commits of 15 ms | 413 to 618 | 103, 101, 103 | 105, 106, 106 (one second after a change) |
| The second in which all busy keys change | | 246, 215, 319 | 152, 161, 144 (change in second 3 instead of 6) |
| Zipf transfers at 100,000/s, commits of 5 ms | Over 1,400 at 30,000/s | 32, 33, 32 | Not repeated |

Real processes on a 32-core AMD EPYC, three servers of 4 cores. The columns are three alternating runs, with both patterns at once on separate cores. The first pair ran on a contended host.
The new code also has 16 shards instead of 64 and a cheaper data path, so the ratio is not that of pools alone.

| `bench put --clients 1 --in-flight 256`, per second | 0.3.0 | New |
|---|---|---|
| `four` of 64 channels | 4,473; 4,977; 5,242 | 18,891; 27,401; 31,165 |
| 1 of 16 in a `loop` | 1,681; 2,832; 3,240 | 23,183; 39,602; 38,190 |

With `--round-trip-ms 5`, single runs kept up with dispatch at 30,000/s (p99 101 ms) and with Zipf transfers at 50,000/s (p99 35 ms). With 4,096 in flight dispatch reached 54,348/s.
The run with 64,000 could not start that many threads.

`--mode async` with no added round trip, three servers of 2 cores, and the producers and one worker process on 2 more. The machine had a load average of 30 to 100, so these are rough. Each figure is from one run.

| Worker's young generation | 4,096 in flight | 64,000 in flight |
|---|---|---|
| 512 MiB, the benchmark's default | 24,700/s; 19,000 to 30,000/s | 13,000/s, still warming up; 18,000 to 27,000/s; 24,000 to 28,000/s |
| 4 GiB | 39,300/s | 41,900/s |

What grows with the backlog is the worker's garbage collection, from 3% of its samples to 48%, because the tasks in flight survive. On the servers it went from 1% to 5 or 6%.
The runs with 64,000 were stopped before their audits.

In one profile of dispatch, counting took 1.1% of the servers' CPU, lookups in the table 0.8% and planning 0.4%. A mark in the filter has since removed the map lookup for cold keys, which is not measured.

## A lost majority

`bench dispatch --nodes 7 --lose-majority-at`, single runs. *On time* is the share of the tasks that need no lost shard and finished within 1 s.

| Rate, round trip | Lost shards of 16 | Tasks that need one | On time |
|---|---|---|---|
| 4,000/s, none | 1, no pool | 13% | 99.1% |
| 800/s, 10 ms, all on 3 cores | 2, with a pool of 4 keys | 34% | 86.0% |
| 4,000/s, 10 ms, all on 8 cores, nearly all handlers busy before the loss | 3, with a pool of 16 keys | 44% | **0%** |
| 30,000/s, 5 ms | 1, no pool | 13% | **3.5%** |
| 30,000/s, 5 ms | 2, with a pool of 149 keys | 34% | **5.6%** |

The collapse at 30,000/s does not need the pool. Those runs had all processes unpinned on one machine, and 600 to 850 µs of server CPU per finished task. 0.3.0 was not run that way.
One cause shows in the code: a task that needed a lost shard dropped all its keys, and the channel's shard then coordinated one discovery after another, again for each redelivery.
It now keeps its healthy keys, and is refused after one run at its origin. The table predates that change, and the [suspension of retries](outage-retries.md).

## Names that a call does not use

Leaders used to add the names that earlier calls had discovered to a prediction. In a `doseq` over changing channels each call then claimed up to 8 channels of other calls, and a lost coordinator blocked them all.
Any rule that adds a name has that fault, so the cache is deleted: an unpredicted name now costs its second run in every call.
The origin instead removes the predicted names that a function often leaves unused, whose error costs only that call one discovery. The first three calls on each origin still claim them.

## What failed

- Queueing a move ahead of all waiters, instead of behind them, changed the p99 of a key change from 152, 161, 144 to 154, 157, 154 ms. It was dropped.
- The planner trusted reachability, which lags a lost majority by a second. The simulator found a key of two healthy shards in transit to a dead pool. A move now starts with an offer.
- A pool first gave keys away only to an idle next pool. In a test at three times one pool's capacity, the second stayed at 176% because the third was at 60%.

Several pools first ran on real processes [at ten times the load](scale.md), where they did not raise the rate.
