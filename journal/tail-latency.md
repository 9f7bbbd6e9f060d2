# The tail of the dispatch job on one machine

## Problem

At 30,000 tasks/s on three default servers, p99 ranged from 53 to 301 ms against a target of 25 ms, and a run that fell behind
once stayed at 21,000 to 24,000/s. `hot-keys.md` has the lock protocol's share of that.

## Method

`bench dispatch --rate 30000 --warmup-s 25 --duration-s 10` at full size on a 32-core virtual machine, with temporary counters for
commit, sync and cycle times. One run per row. *Wait* is the time that the virtual CPUs waited for the host, which also includes its
page faults; rows with a wait of over a minute say little. Each group of rows had a machine of its own.

| Group | Servers | Wait, s | p50, p99 in ms | Server µs per task | Young pauses, ms |
|---|---|---|---|---|---|
| 1 | The old defaults | 122 | 28.5, 285 | 338 | 9–38, every second |
| | 4 GiB pre-touched, huge pages, 2 GiB young (G) | 37 | 13.4, 36 | 349 | 12–27, every 3.5 s |
| | ZGC, 5 GiB pre-touched | 4 | 14.0, 43 | 380 | |
| | G, with no pacing and no frame spacing | 1 | 10.5, 40 | 379 | 13–30 |
| | G, with 6 loops instead of 4 | 6 | 14.4, 35 | 413 | 11–21 |
| | G, with 12 shards | 2 | 12.9, 418 (a backlog from the warm-up) | 325 | 11–23 |
| 2 | Four variants, with idle handler threads ending after 2 s | 1 to 44 | 48–258, 885–1,024 | 275–308 | |
| 3 | `HandlerPool`, `EntryApplier`; the old JVM options, no pacing | 1 | 11.5, 39 | 403 | 10–18 |
| | The new JVM options with a goal of 30 ms, and `prefetchw` | 1 | 11.0, 28 | 381 | 9–12, every 2 to 4 s |
| | The same with no pacing, at 50,000/s | 0 | Drains a backlog at 52,500/s | 175 | 19–36 |
| | Tenuring threshold 0, workers on ZGC, no pacing | 57 | 17.4, 66 | 359 | 16–50 |
| | Two more variants | Over 1,300 | Overloaded | | |
| 4 | The new JVM options | 2 | 12.4, 92 | 393 | 17–51 |
| | With `prefetchw` | 4 | 10.9, 27 | 382 | 10–21 |
| | With `prefetchw`, and 1 GiB young in the workers | 3 | 11.5, 112 | 378 | 9–52 |
| | Without huge pages | 83 | 27.5, 83 | 330 | 12–27 |

## Findings

**Starting threads on the event loop.** A consumer used a cached thread pool, so the client's loop started a thread for each delivery
that found none idle. That delayed the replies that the running handlers waited for, so the next delivery needed a thread too. It was
found by accident: idle threads were made to end after 2 s, because thousands of them lengthen collections and futex hash chains (18% of a
worker's CPU time was in `futex_wake`). Every run then stalled for a second every 4 s, with single loop cycles of 430 to 816 ms. With the
timeout of 60 s the same feedback follows any pause after a calm minute. `HandlerPool` starts threads on a thread of its own, and
the timeout went back to 60 s.

**Heap resizing.** G1 could not meet a pause goal of 15 ms, so it kept the young generation at its minimum of 5%, collected every second,
and grew the heap to 10 to 13 GiB for 1.2 GiB of data. Each expansion moved the young generation to memory that had never been touched.
A pause is mostly the requests in flight and the cards of new records, so it is no longer with 2 GiB than with 400 MiB. The defaults then
started with a large heap, never shrank it, and capped the young generation. Pre-touching would also remove the occasional pause of 30 to 50 ms,
probably a promotion into untouched memory, but makes the whole heap resident at the start, and pre-touches an expansion inside a pause.

**Applying on followers** was 11% of server CPU, and 11 to 18% of the loop that leads a busy channel. `EntryApplier` moves it to the
background pool. The total CPU time is the same. Its gain was not measured apart from `HandlerPool`.

**`-XX:AllocatePrefetchInstr=3`** (`prefetchw`) is in the two best rows, but also in one of the worst, and did nothing for the hot counter
(424,000 and 637,000/s, against 493,000 and 666,000). It was not adopted.

## A suspected regression

On one slow host commit 98c5119 completed only 24,000 to 25,000 tasks/s, which raised the suspicion that the turns of 32 values or the
compiler options of `failover.md` had cost capacity. They had not. In three alternating pairs on another host, p99 was 199, 33 and 40 ms
without those changes and 54, 27 and 25 ms with them. On a third, with a server killed, commit ca7739d made 13,031 tasks late, by up to
3.5 s, and 98c5119 none, with a maximum of 741 ms; that was one pair.

## Spinning with many operations in flight

The hot counter was 20% faster in runs whose followers happened to spin. With 1,024 in flight the operations move in about four batches,
and each stage sleeps between them. Loops with large frames now spin too, the WAL thread spins beside a spinning loop, and only
idle time, not work, counts toward the limit of 1 ms.

| Run | Before | After |
|---|---|---|
| Hot counter, per second, two pairs | 318,000; 363,000 | 305,000; 560,000 |
| The same on a busy host | 290,000; 267,000; 319,000 | 341,000; 450,000; 355,000 |
| Zipf keys, per second | 404,000 | 433,000 |
| One update at a time, median (the WAL thread alone) | 0.52 ms; 0.61 ms on the busy host | 0.46 ms; 0.55 ms |

It costs 1 to 2.5 more cores over the three servers while such a load lasts.

## The last series of runs

Runs now switched between variants every 2 s, so that one run compared several under the same host load. *Steal* is the time that
the host withheld from all virtual CPUs during a run of about 70 s. Above 100 s no variant held 25 ms, and none differed reliably.

| Change | Evidence |
|---|---|
| The initial heap is touched at the start | At 24,000/s, copying took 13 ms for 33 MB without it, and 4 ms for 54 MB with it. p99 went from 208 to 43 ms (steal 73 and 44 s). Each promotion had touched new huge pages. On separate machines untouched heaps paused for up to 574 ms |
| `RecordPool` reuses the arrays of removed records | Cards per collection fell from 27,000 to 13,000, and the old generation stays level |
| A young generation of 1 GiB | Median pauses were 13, 9 and 7 ms with 2 GiB, 1 GiB and 512 MiB; the last two also had the refinement option below. The smallest was not chosen, because a backlog would overflow its survivor space |
| Busy loops spin | p50 went from 11.6 to 8.8 ms and from 9.2 to 7.7 ms at a steal of 2 s, and from 22.6 to 16.3 ms at 42 s. It costs 2 to 4 cores over three servers. A spinning WAL thread added nothing |
| Idle handler threads end after 10 s | A test program took 89–91 µs per wake-up alone, and 104–114 µs beside 2,000 parked threads. Walking futex chains was 20% of a worker's profile |
| The load runs on cores of its own | Sharing all cores, the servers' loops waited 37% to 42% of the time for a CPU although a quarter of the machine was idle; this kernel packs threads that wake each other. With separate cores they waited 4%, and p50 went from 112 to 24 ms (steal 110 and 78 s) |
| Handlers on virtual threads, with 2 carriers per process | In `--mode steps` on JDK 25, client CPU fell from 370 to 273 µs per task, and p99 from 116 to 34 ms. With a carrier per core it took 405 µs, because each wake-up still woke a carrier |

Together, single runs gave a p99 of 14.8 ms, and 18.4 ms in `--mode steps` on JDK 25.

| Did not help | Result |
|---|---|
| `-XX:G1RSetUpdatingPauseTimePercent=1` | Saved about 1 ms per pause, and was the default for half an hour. On separate machines it cost a core per server |
| 4 collector threads instead of 8 | Pauses of 25 instead of 15 ms |
| Generational ZGC on JDK 25 | p99 144 ms at a steal of 149 s; inconclusive |
| A concurrency of 150 instead of 1,000 per consumer | On an overloaded host it completed 12,000–13,000/s instead of 18,000 |

Touching memory from Java, by allocating large arrays ahead of the old generation, would have kept the start fast. It depends on where G1
places regions, so the JVM's own option was preferred. Its costs are 3 s at the start for 4.8 GiB, and a longer pause when the heap grows.

## Not built

- Writing the WAL on the spinning loop would save the same wake-up without another core, but a stalled disk would then stall the loop
  that has to hand its shards over.
- Skipping heartbeats on a connection that has traffic would save about a tenth of a large cluster's packets, but doubles the silence of a
  live client, on which taker expiry depends.
