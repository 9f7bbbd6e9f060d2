# What a task costs its clients

[Batched hand-offs](client-hand-offs.md) continues this entry, and builds two items of its last list.

## Problem

The dispatch job cost 340 to 550 µs of client CPU per task with blocking handlers on JDK 17. The requirement is 170 µs.

## Roofline

All figures come from a virtual AMD EPYC with 32 cores, at a load average of 55 to 220 from other work. A test program that only
parks and unparks threads gave the CPU time of one wake-up, waker and woken thread together:

| Bursts of 32 wake-ups | µs each |
|---|---|
| 64 threads in turn | 44 to 51 |
| 2,400 threads in turn | 67 |
| 64 threads, each of which wakes the next | 40 to 47 |
| The same through pipes, on the guess that the kernel then stays on one core | 62 |
| 64 threads, all pinned to one core | 17 |

| Per task | Least count | Count before | Cost of the least count |
|---|---|---|---|
| Handler wake-ups: the read, the transaction, and for two thirds the swap | 2.67 | 3.8 with the delivery | 120 µs at 45 µs each |
| Wake-ups of I/O, callback and load threads | Near 0 in large batches | 3.1 to 3.7 | |
| Frames sent, each a system call of about 25 µs | 1 for a producer that is mostly idle, near 0 for a worker | 1.5 to 1.9 | 25 µs |
| Encoding the call, decoding three values, bookkeeping; with cold caches | | A quarter of the profile | 50 to 80 µs |

So on this machine at that load a blocking handler cannot cost much under 200 µs, and wake-ups are most of it. Allocation was not
counted; the collectors' threads took under 3 µs per task. Fewer than 2.67 wake-ups need futures or virtual threads.

## Changes

Each pair ran at the same time, so that both sides met the same load. Each is a single run. Dispatch figures leave out the compiler's threads.

| Change | Compared on | Before | After |
|---|---|---|---|
| `WorkerPool` for handlers and callbacks, with one pool for all consumers | Dispatch, 42 clients, servers overloaded | 326 µs, 6.6 context switches | 305 µs, 5.9 |
| The same pool, with pacing, against a `ThreadPoolExecutor` that woke a thread for each callback | `swap`, `deref` and `channel` with futures | 44, 30 and 57 µs | 14, 8 and 18 µs |
| `RequestPacer`: the loop sleeps for an eighth of the round trip | Dispatch, 3,000/s on one loop per process | 398 µs, 6.7 switches, 2.15 packets, p50 19.7 ms | 338 µs, 5.6, 1.70, 22.4 ms |
| The same | 3,000/s on four loops per process | 349 µs, 8.2 switches | 344 µs, 7.6 |
| The loop wakes pool threads at the end of its cycle | Seven rows with futures | | 0.74 to 0.92 of the CPU time, at 0.86 to 1.21 of the rate |
| All, and the gateways, against the client and servers of 4f8c142 | Dispatch, 2,000/s, 28 clients | 306 µs, 7.0 switches | 239 µs, 6.0 |

The pacing rows had a limit of 2 ms and of 1 ms, and paced puts too. Of the 60 µs in the first, 40 were the workers'.
Two more pairs against 4f8c142, at 5,000/s, overloaded both clusters: 367 against 378 µs, and 324 against 246 µs, with the compiler.
The job's full rate with 400 clients was not run.

## What failed

| Tried | Result |
|---|---|
| Pacing every loop with 8 requests in flight | Nine of ten rows with futures lost 2% to 27% of their rate, because their round trip limits them. A loop is now paced only for the reads and calls of a client with waiting takes, whose rate the channel limits. Producers lost their part of the gain. |
| One wake-up for each queued handler, instead of one for four | 311 against 305 µs: within the noise. The chain stays, since it leaves the loop free. |
| Pacing at a low rate per loop | A sleep that collects nothing is one more wake-up; see the row with four loops. |

## Not built

- A delivery that waits for a finishing handler instead of waking an idle one. A handler that finishes already takes a queued
  delivery, which gave 2.9 to 3.2 handler switches per task on a calm cluster. Waiting longer would spread a burst's reads over more frames.
- Callbacks on the I/O thread. One that blocks would stop every client of that loop.
- A cheaper call encoder and delivery index. They are 10% and 4% of a handler's profile; parking is 55%.
