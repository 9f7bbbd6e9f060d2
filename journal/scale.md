# Ten times the load

## Problem

The target is 300,000 dispatch tasks a second from 4,000 clients, with 20,000,000 atoms and 500,000 refs, on at most 30 servers of 8 cores. The calm p99 must be under 250 ms, and no backlog may remain 10 s
after the loss of a server. Release 0.2.0 reached 158,000 a second and collapsed, because one loop coordinated all busy keys. Pools, and cycles on a pool of threads, have not run on more than 13 servers.

## Questions that one machine leaves

In virtual time the protocol holds the load. The simulator charges nothing for a frame, and 20 servers on shared cores are starved, so neither answers these:

1. A server sends a frame to each peer in each cycle, so the cluster's frames grow with the square of the servers. Does a server still carry 10,000 tasks a second when it has 14 or 29 peers instead of 5?
2. Does the first pool, which coordinates 8% of all tasks, fit one thread, or do further pools take over?
3. Does the backlog after the loss of a server drain within 10 s?

The sizes are 6, 15 and 30 servers, at 10,000 tasks a second for each. A size is tried only if the one before it has held its rate.

## Answers

**The target is missed.** Fifteen servers hold 90,000 tasks a second with all the data and clients, through the loss of one, with a clean audit. Their calm p99 is over 400 ms.

1. No: 15 servers carried about 8,000 each. The frames were not the limit, and the servers were half idle.
2. **The first pool's thread is saturated at 110,000 to 125,000 tasks a second,** and a second pool does not relieve it. More servers do not shorten that thread's work, so 30 were not tried.
3. Yes, at 60,000 and at 90,000 a second. The p99 was calm again after 3 s and after 7 s.

## Method

Servers and load machines were AMD EPYC virtual machines of 8 cores on shared hosts, with TLS. Their network is a tunnel with a round trip of at least 2 ms, which took about 1.3 cores of each machine.
A commit took 8 to 10 ms on 6 servers, and 14 to 40 ms on 15. Such machines differ in speed by up to a factor of 2. Runs 1 and 2 shared their hosts, as did runs 3 to 5.

The servers had OpenJDK 17, `-Xms6g -Xmx12g`, two shards each and default settings. The load ran on JDK 25, so its handlers were virtual threads. This is run 5:

```sh
bin/lockstep bench dispatch --rate 90000 --clients 4000 --scale 10 --channels 30 --channel-exponent 0 --counted-share 0.22222 \
  --worker-processes 1 --warmup-s 90 --duration-s 60 --servers "$SERVERS" --credential client.pem \
  --run-id e48 --machine-count 12 --machine-index "$INDEX"
```

The others had one channel per server, and runs 1 to 3 a warm-up of 60 s. The counter was offered 20,000 swaps a second in all of them.
The run id determines the channels' shards. In runs 4 and 5 it was chosen so that no shard had more than two channels, and shards 0 and 1 had none. In runs 1 to 3 shard 0 had two.

A *loss* cuts off the leader of the first channel and then its power, 30 to 35 s into the measured interval. It does not return. In run 1 it also led four further channels and the pool.

## Results

Each row is one run. Steal is that of the worst machine.

| Run | Code | Servers; load machines | Clients | Atoms, millions | Offered | Completed | p99 per 10 s before a loss, ms | Loss: late tasks; latest, ms | Steal, %: servers, load | Audit |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 02c9c12a | 6; 6 | 800 | 4 | 60,000 | 60,000 | 177, 171, 264 | 244; 1,212 | 26, 13 | Clean |
| 2 | 02c9c12a, with paced cycles from second 22 | 15; 12 | 2,000 | 10 | 150,000 | **121,500** | 21,000 and more | None tried | 24, 17 | Clean |
| 3 | A busy pool gives away all keys | 15; 12 | 2,000 | 10 | 150,000 | **92,000** | | None tried | 11, 17 | Stopped |
| 4 | A pool never gives away keys | 15; 12 | 2,000 | 10 | 150,000 | **112,000** | | None tried | 19, 57 | Stopped |
| 5 | 2156d28f | 15; 12 | 4,000 | 20 | 90,000 | 90,000 | 473, 438, 422 | 2,215; 1,655 | 11, 41 | Clean |

The rates of runs 3 and 4 are 12 times that of one load machine, over 35 and 25 s after the ramp. In run 3 some transactions timed out after 30 s.

In run 5 each server had 1.9 GB of state and about 530 client connections, and its process used 1.8 to 2.6 cores. A read took 69 ms at the median and a transaction 137 ms, so the latency is that of crossings and not of contention.
Each load machine loaded its parcels in 7 to 16 s, and one audited all objects in 58 s. The benchmark needed no change for this size.

## The bottleneck

A tenth of the tasks move stock, and about three quarters of those use a pooled depot. One thread coordinates them all, runs their functions and decodes and encodes their depots.

In run 4 the pool led no channel and kept all its 450 keys. Its utilization passed 90% at about 125,000 tasks a second, and stayed at 94%. Its commits then took 290 ms, against 22 to 36 ms elsewhere.
The profile of that server's workers is flat: 23% evaluation, 10% applying the outcome, 10% ticks, 7% votes and 11% the network loop. The target needs that thread's work to be about a third.

**An overloaded pool divides its keys, which makes waits chain.** In run 2 the pool also led two channels. It kept its 8 busiest keys and gave about 470 to the next pool. A transaction then took 107 ms at the median,
918 ms at the p90 and 4.5 s at the p99, while reads and puts stayed below 300 ms at the p99. The waiting transactions occupied all handlers.
Dividing also removes little work, because a transaction runs on the lowest pool of its keys, and the busiest keys are in most transfers.

## In the simulator

`simulate contention` had temporary changes for the data's size, several channels, counts per shard and a fixed limit of the first pool. Computation takes no time. Each figure is from seed 1.

With 30 servers, 60 shards, 30 channels, 4,000 clients, the full key space and commits of 10 ms, `--pattern task` held 300,000 a second. The p50 was 120 ms and the p99 159 ms.
With the loss of a server, about 360 tasks were late, the latest after 1.9 s, and the p99 was 402 ms.

| At 300,000 tasks a second | Messages a second | Transactions that it coordinates |
|---|---|---|
| The pool, with 303 keys | 133,000 | 25,000 |
| A shard with three channels | 122,000 | 4,600 |
| The median shard | 35,000 | 4,900 |

The simulator reproduces the chained waits. These runs have `--pattern dispatch`, 30 shards, half the key space and commits of 20 ms, in their fifth second at 150,000 a second.

| The first pool keeps | p99, ms | Later than 1 s |
|---|---|---|
| All keys | 160 | 0 |
| 100 keys | 169 | 0 |
| 8 keys | 1,267 | 3,346 |
| 1 key | 1,858 | 9,330 |
| 8 keys, with a table of 16,384 busy keys instead of 2,048 | 1,055 | 1,938 |
| 8 keys, with ranks at most 50 ms apart | 2,083, and 7,153 never finished | 9,290 |
| 8 keys, and a key is pooled if 4% of its attempts are shared instead of 25% | 176 | 0 |

The last row also pools the busy drivers, so the chains seem to run through drivers that stay at home. It puts more of all tasks on the pools, does not help [Zipf transfers](#pooling-a-key-if-4-of-its-attempts-are-shared), and has not run on real processes.

## With the production planner

`PoolDivisionTest` shows the bug without a fixed limit. The first pool reaches 99%, and keeps 7 of 106 keys at the end:

```sh
bin/lockstep simulate contention --pattern zipf --servers 6 --shards 4 --clients 20 --input-cpu-us 175 --commit-ms 50 \
  --rates 2000,4000,4000,4000,4000,4000,4000,4000,4000,4000,4000,4000
```

The control never divides, because `OVERLOADED_PERCENT` is out of reach. It drains the backlog of the start, so one thread can carry this load.

| p99, ms | Seed 1 (the test) | Seed 2 | Seed 3 | Seed 4 | Seed 5 |
|---|---|---|---|---|---|
| Second 12 | **954** | 1,325 | 1,418 | 2,152 | 1,917 |
| Second 12, control | 258 | 775 | 804 | 2,066 | 1,105 |
| Second 16 of a longer run | 568 | 1,872 | 1,649 | Not run | 2,065 |
| Second 16, control | 273 | 348 | 251 | Not run | 854 |

The load must be between 90% and 100% of one thread, so the control drains slowly, and only seed 1 is under the test's 500 ms by second 12. With seed 4 the backlog precedes the division.
**Repeat the control before judging a fix by this test.** With 170 µs and a slower ramp, seed 1 had 483 ms against 257. With 8 shards, 2,000 a second and commits of 20 ms, the p99 only rose from about 100 to between 219 and 265 ms.

With 200 µs even the control kept a p99 of about 3 s, after the rate had fallen to 3,000 a second. Another shard changed its leader four times in about 4 s: to even out the load,
and back because the new leader had a backlog and a cold JVM. That was not investigated. The test and its control each have one hand-over.

## Pooling a key if 4% of its attempts are shared

`SHARED_ATTEMPT_SHARE` was changed in the simulator only. Each figure is one run with seed 1.

| | 25% | 4% |
|---|---|---|
| Dispatch at 30,000 a second, commits of 15 ms: p99 in seconds 4 and 6, ms | 113, 107 | 103, 103 |
| In second 5, in which all busy keys change | 152 | 148 |
| Its pooled keys at the end | 72 | 93 |
| Zipf transfers at 100,000 a second, commits of 5 ms: p99 in second 4, ms | 34 | 34 |
| In second 2, when the rate rises tenfold | 125 | 171 |
| Lost majority with the pool, 30,000 a second for 4 s: tasks that need a lost shard | 29.5% | 32.5% |
| The others within 1 s | 96.3% | 98.2% |
| Lost majority in `ContentionTest`: the same two shares | 26.6%, 100% | 26.6%, 100% |
| The load of `PoolDivisionTest`: p99 in second 12, ms | 1,098 | 2,076 |

The last row is from runs of 16 s, in which the load continues after second 12. The larger outage had `--pattern task --servers 7 --commit-ms 7 --concurrency 30`.

The change meets the same contention targets, and a lost pool stops a tenth more tasks. **It does not cure divided pools under Zipf transfers,** although it did for dispatch. It is not committed.

## What failed

- **Giving away all keys** when a pool's other work is the larger part, as in run 2. It passed its unit tests. In run 3 the keys moved on every 5 to 25 s, and reached five servers in 80 s.
  Each pool was still overloaded, and the rule took that for other work. The commit "Move all pooled keys off a pool that is busy with other work" has it, and the next one reverts it.
- **Pacing the cycles** by 0.3 ms for each frame to a peer beyond six. In run 2 that cut a server's frames from between 3,400 and 12,900 a second to between 2,500 and 5,200. The rate was 115,000 a second before and 125,000 after, while the
  JVMs were still warming up. In run 4 it was 106,000 after, so there is no clear gain. It was a temporary change, and is not committed.
- Twenty servers on six cores of a shared machine passed their audit at 1,500 tasks a second, also with a killed server. They were too starved to show a limit.

## Wrong guesses

- The frames between peers were expected to be the limit. Cycles lengthen as peers are added, so a server with 14 peers sent fewer than 13,000 a second.
- The simulator's counts suggested that the pool fits one thread, since a shard with one busy channel handles more messages. A pool's messages cost more: many of them end in a function's run.
- Run 2 seemed to be an unlucky placement of two channels. Run 4 shows that the pool is saturated without them, only somewhat later.
