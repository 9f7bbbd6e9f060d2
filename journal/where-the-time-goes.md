# Where the time of a dispatch task goes

One AMD EPYC virtual machine with 32 cores and 128 GiB, JDK 17, loopback, no TLS. Each figure is a single run of 30 s, and every
run in the tables passed its audit. Steal time was at most 1% unless noted. The runs use three commits between 0.3.0 and 0.4.0: 2abbe07d, 0c168ccf and 561af1db.

```sh
FULL="bin/lockstep bench dispatch --nodes 5 --clients 400 --rate 30000 --warmup-s 50 --duration-s 30 --server-jvm-option=-Xms6g"
THREE="--server-cores 0-2/3-5/6-8/9-11/12-14 --client-cores 21-31"
TWO="--server-cores 0-1/2-3/4-5/6-7/8-9 --client-cores 20-31"
DELAY="--proxy-cores 15-20 --round-trip-ms 5"
FREEZE="--freeze-server-at 12 --target-server channel --recover-after-s 6"
$FULL $THREE --floor
$FULL $THREE $DELAY
$FULL $TWO $FREEZE
```

## The job at full size

30,000 tasks/s on five servers of 3 cores. No task was late. Times are in ms.

| | Loopback (561af1db) | Round trip of 5 ms (0c168ccf) |
|---|---|---|
| Limit: 16 sequential hops and 3 syncs | 0.43, from the costs of a hop and a sync on a 2.1 GHz Xeon | 40.4 |
| The network floor, which only sends the messages: p50; p99 | 8.1; 12.7 | Not measured |
| **Task**: p50; p90; p99; last | **24.5**; 43.5; 128; 305 | **97.8**; 113; 153; 322 |
| Queue, from the scheduled put to the handler | 8.8; 19.8; 46; 124 | 27.0; 32.6; 46; 99 |
| The put alone | 7.0; 22.9; 36; 56 | 26.1; 31.5; 41; 67 |
| Read | 5.2; 11.8; 40; 124 | 27.8; 33.5; 44; 156 |
| Transaction | 9.2; 17.2; 54; 152 | 42.8; 52.2; 90; 264 |
| Server cores: computing; sending; disk; other kernel; idle | 38%; 19%; 5%; 3%; 35% | 29%; 11%; 4%; 2%; 55% |
| Network threads, running or runnable | 79 to 86% | 47 to 53% |
| Busiest shard loop, running or runnable | 72% | 46% |
| WAL threads, waiting for the disk | 52 to 62% | 25 to 26% |
| CPU time per task: servers; clients | 325; 266 µs | 224; 255 µs |
| Data packets per task | 6.3 | 3.3 |
| Slowest 1%: mean queue; read; transaction | 49; 48; 65 | 33; 32; 116 |
| Slowest 1%: share that moves stock, as 10% of all tasks do | 10% | 69% |

The shares of cores and threads cover the whole interval.

**On loopback** a task takes 3 times the floor and 57 times the limit. The servers did equal work, 1.92 to 2.05 cores each. The slowest tasks are slow in all
three phases and have no key in common, which suggests pauses of whole processes; these runs do not say which. The network threads, not the shard loops, are closest to saturation.

**With the round trip** the servers mostly wait for each other, and the slowest tasks wait for busy depots. The proxy's own cost is part of the
figure: with `--round-trip-ms 0` the p50 was 41.5 ms. It used 3.3 to 3.5 cores. The 5 ms thus add 56 ms, or 11 round trips, where the protocol has 8.

## When the job falls behind

There are 300 worker clients with 40 handlers each. "Handlers busy" is the rate times the mean time of a read, a transaction and two thirds of a swap, as a share of the handlers.

| Run | Commit | Tasks/s | Late | Mean ms: queue; put; read; transaction | Handlers busy | Busiest server thread, running + runnable | Server µs |
|---|---|---|---|---|---|---|---|
| A. `$TWO $FREEZE` | 2abbe07d | 29,500 | 6,092 | 209; 185; 25; 47 | 25% | Loop, 70 + 12% | 219 |
| B. The same | 0c168ccf | 29,955 | 23,038 | 130; 114; 16; 32 | 16% | Loop, 66 + 11% | 211 |
| C. `$TWO $FREEZE $DELAY`, clients on 11 cores | 0c168ccf | 29,449 | 228,402 | 488; 355; 51; 106 | 46% | Loop, 73 + 10% | 220 |
| D. `$THREE`, 27% steal | 2abbe07d | 23,723 | All | 11,100; 62; 89; 159 | 62% | Loop, 44 + 16% | 277 |
| E. `$THREE`, 19% steal | 0c168ccf | 29,346 | 4,922 | 362; 33; 74; 101 | 55% | Loop, 52 + 17% | 240 |
| F. `$THREE $DELAY`, 20% steal | 2abbe07d | 27,958 | All | 9,113; 66; 73; 176 | 69% | Loop, 57 + 11% | 274 |
| G. `$THREE $DELAY --concurrency 10` | 561af1db | 22,363 | All | 13,940; 28; 28; 46 | 69% | Loop, 56 + 6% | 311 |
| H. `$THREE`, and a busy loop on each core | 0c168ccf | 19,868 | All | 23,830; 226; 64; 97 | 34% | Loop, 25 + 64% | 211 |
| I. As H, with `--mode async --concurrency 160` | 0c168ccf | 17,167 | All | 17,830; 1,770; 116; 1,059 | 43% | Loop, 25 + 62% | 236 |

H with `--concurrency 160` and blocking handlers gave no result: its threads exhausted the machine's limit on processes.

**After a freeze, tasks wait for their put (A to C).** In A and B, the queue is 90% of the time of the slowest 1%, and its p99 (885 and 995 ms) is that of the
put (885 and 954 ms). Once a put is answered, the task is quick. A server of 2 cores has one shard loop, and the busiest has 70% of a core in use, averaged over an interval whose first 12 s are calm,
so little is left to work off the backlog. With the round trip (C), the backlog had not gone 18 s after the freeze, and a third of the slowest tasks' time was in the transaction; half of them move stock.
The phases do not show whether a put waits in its producer or at the channel's leader.

**With steal time, tasks wait for a handler, and nothing is saturated (D to F).** Puts take 33 to 66 ms while tasks wait in the channel for up to 11 s. No server thread is above 70%,
and the servers use half of their cores. Each hop is slower, so a handler needs 225 to 310 ms instead of 23. A free handler then waits for its next
task, because a consumer's refill is a logged request that is sent only once a part of its demand is used. The rate is the number of handlers divided by the sum of both times.
G tests this without steal: with a quarter of the handlers, the latencies of the calm run give 22,000 tasks/s, and again 31% of the handlers are empty beside a backlog of 14 s.

**With competing processes, every hand-off waits for a core (H).** The network threads run for 20% of the time and are runnable for 63%, and the servers get 0.85 of their 3 cores.
A worker process's one I/O thread is running or runnable 96% of the time. Two thirds of the handlers are empty, and the channel's shard is the slowest: a put takes 226 ms, and a swap 66 ms.

**A wider window only moves the queue (I).** With four times the handlers, the rate fell. The p99 of the transaction rose from 0.6 to 13.6 s, and 73% of the slowest tasks move stock. That run also changed the mode.

**A wrong guess.** We expected a backlog to make a task more expensive, as earlier runs on a noisy host had shown, by 1.6 to 3.6 times. No run here did: the calm one was the most expensive, because it has the smallest batches.
That rise remains unexplained.

## What the data path must change

1. **Fewer sequential hops and thread hand-offs.** In D to H the rate follows latency, and each hop is multiplied by the round trip, by steal time and by the wait for a core. Less CPU time per task would not have helped D to G.
2. **No round trip between a handler's tasks.** Let the acknowledgement carry the demand for the next task, or keep a prefetch. In D to H, 31 to 66% of the handlers were empty beside a backlog.
3. **Spare capacity on the channel's leader, and large batches of puts after a failover.** That is where the late tasks of A to C wait.
4. **Busy keys must not cost a cross-shard round per transaction.** The depots are the tail at 5 ms, and the limit once the window is wide, so 2 alone would end as I did.
5. **Fewer packets.** On loopback, sending takes a fifth of the servers' cores, and the one network thread per server is the next limit.

## After the new data path

The highest rate of three servers of 4 cores, with 4,096 tasks in flight and blocking handlers on JDK 17. The rates and CPU times are medians of three alternating runs.

| | 0.3.0 | 35364fb8: 16 shards, windows, packets, link envelopes, pools | 10b6eece: also the pool of threads |
|---|---|---|---|
| Tasks a second | 55,000 and 59,700, in the two comparisons | 75,400 | 91,100 |
| Server µs; client µs | 143; 248 and 131; 230 | 105; 191 | 99; 176 |
| Mean ms: queue; read; transaction | | 16; 12; 27 | Not recorded |
| Busy cores of 12; of 20 | 7.7; 13.6 | 8.0; 14.6 | 9.0; 16.0 |

One CPU profile of 541818aa, on servers of 2 cores of a shared Xeon with asynchronous handlers, at 51,500 tasks a second and 106 µs. The limit is that of a batch of 100 tasks, on a 2.1 GHz Xeon.

| Stage | Share | µs | Limit, µs |
|---|---|---|---|
| Messages and commands between shards, without the function | 22% | 23 | 0 with one log |
| Client requests: admission, reads, the channel, the start of a transaction | 16% | 17 | 1.6 |
| Functions, values and deltas | 13% | 14 | 11.8 |
| Sockets and forwarding | 13% | 14 | 3.0 |
| Followers | 13% | 14 | 3.7 |
| Raft, outputs and ticks | 10% | 11 | |
| WAL | 5% | 5 | 1.2 |
| GC, JIT, control loop, snapshots, the pool | 8% | 8 | |
| **Total** | | **106** | **21** |

So a task still costs 4.7 times its limit, and the aim is twice. What stands in the way:

1. **A task is still about 7 link records, 4.3 commands between shards and 3.7 requests.** Their envelopes are batched, but each is decoded, looked up and applied by itself, on three replicas.
   No method has more than 2% of the profile except array copies, with 7%, and most of the rest are first touches of cold objects. One command per batch was not built.
2. **The clients.** At 176 µs their 20 cores end at about 110,000 tasks a second. A blocking task parks 2.67 times.
3. **At a calm rate, the sockets.** With 400 clients the network loop's turn takes most of a cycle, and each cycle wakes four threads.

**A wrong guess.** We expected that each stage could be cut to a third by itself. Many gains of 1% to 3% added up to a quarter, and no stage reached its budget.
