# Admission of handlers in a saturated client

## Problem

A worker that fell behind became slower, so it did not catch up. A consumer started a handler for every delivery, up to its concurrency:

- Blocking handlers took thousands of threads. `futex_wake` was 11 to 13% of the worker, and the I/O thread and the JIT compiler got the share of one thread each.
- With futures and 64,000 tasks in flight, each waiting handler retained about 3.3 KB in dozens of objects. A task cost twice as much as with 4,096.

All figures are single runs on a virtual Xeon that other jobs also used, where identical runs differ by 20% and sometimes by far more.

## Threads: `RunQueue` and `BacklogLimit`

The process counts blocked callers whose results have waited 4 ms, for an I/O thread or for a processor. Those above four per processor are a surplus.
If 14 of the last 16 periods of 4 ms had one, the handler pool shrinks by half of it. In a period without one its limit grows by an eighth, until it is lifted. The signal is the client's own queue, so
handlers that sleep or wait for a lost shard do not lower the limit.

A test program on 3 cores ran tasks that wait three times for 3 ms:

| Load | Variant | Tasks/s | µs per task | Active threads |
|---|---|---|---|---|
| 4,096 in flight | No limit, 6 runs | 20,800 to 25,300 | 110 to 135 | 3,500 |
| | Counting only threads that are woken and have not run, 2 runs | 18,400, 24,300 | 153, 114 | 3,600 |
| | First version: also those that a cycle of over 4 ms wakes, at any surplus; 4 runs | 33,100 to 34,600 | 74 to 77 | 1,000 |
| | **Chosen: only at a lasting surplus**, 2 runs | 30,800, 30,900 | 87, 85 | 1,000, 1,800 |
| | Shrinking by the whole surplus, with cycles of over 2 ms | 31,400 | 72 | 600 |
| 6,000 in flight that also sleep for 50 ms | No limit | 20,400 | 136 | 5,600 |
| | First version | 20,400 | 129 | 1,900 |
| | Shrinking by the whole surplus, with cycles of over 2 ms | 18,000 | 118 | 400 |
| 22,000/s with a stall of 0.5 s | No limit, 2 runs | 17,500, 18,400, so it never catches up | 145, 127 | 5,400 |
| | First version, 2 runs | 21,200, 22,800 | 103, 101 | 800 |
| | **Chosen**, 2 runs at a quieter time | 22,000 | 80, 81 | 300 |
| Virtual threads on JDK 25, results in bursts every 25 ms | No limit | 52,700 | 33 | |
| | First version | 47,400 | 35 | |
| | **Chosen** | 53,900 | 29 | |

Two earlier pairs of the load with a stall got only about one of the three cores, and gave 15,400 and 1,500 without the limit, and 6,200 and 10,700 with the first version.

The first guess, that the backlog is in the kernel's run queue, was wrong. Woken threads preempt the I/O thread, so it waits in the sockets.
The second, that any surplus means saturation, was wrong too. A server answers in large batches, between which the processors are idle.
On JDK 25 the first version ran the dispatch job at 29,800 and about 35,000 tasks/s, against 50,200 in one run without a limit.

## Waiting handlers: `StartLimit`

A process runs at most 8,192 handlers that started in the last 250 to 500 ms, if it also has 1 MiB of unfinished requests. Further values wait as bytes.
Without the age, the handlers of a lost shard would stop all others. Without the requests, slow handlers would be limited to 16,000 starts a second.

## The dispatch job

One server on 4 cores, and the producers and one worker process on 4 more:

| Change | Load | Tasks/s | Client µs | Server µs |
|---|---|---|---|---|
| None | Blocking, 8,192 in flight | 27,100 | 115 | 57 |
| Thread limit, first version (as in the rows below) | | 31,800 | 104 | 62 |
| Thread limit | Futures, 4,096 in flight | 71,200 | 42 | 47 |
| Thread limit | Futures, 64,000 in flight | 30,300 | 81 | 122 |
| And `StartLimit` | | 80,300 | 42 | 44 |
| Chosen thread limit, at a busier time | Blocking, 8,192 in flight | 18,900 | 148 | 74 |
| None | Virtual threads on JDK 25, 4,096 in flight | 50,200 | 53 | 55 |
| Chosen thread limit, with later servers | | 71,700 | 46 | 49 |

In its one blocking run the chosen limit has the ratio of client to server time that no limit has. Its gain is therefore shown only by the test program.
[Later runs](saturated-clients.md) restored the first version for platform threads.

## What gained nothing

Another way to block is no cheaper. With bursts of 32 at 50,000 wake-ups a second and 5 µs of work each, a wake-up cost, in µs:

| Threads | `LockSupport.park` | A pipe per thread | A selector per thread | `Object.wait` |
|---|---|---|---|---|
| 100 | 17.7 | 18.8 | 21.0 | 21.5 |
| 1,000 | 23.0 | 22.6 | 24.5 | 24.1 |

Longer cycles of the I/O thread, up to 4 ms and 256 events instead of 1 ms and 64, saved few packets with 100 clients: 0.64 sent per task against 0.73,
at 141 µs against 134. Packets are not where the time goes. With those cycles and a frame at most every 8 ms, 60 clients at 9,000 tasks/s sent 0.34 packets
per task against 1.0 in a simultaneous run, and took 153 µs against 159, with 9% steal time. The median latency rose from 44 to 62 ms.

Making each waiting handler smaller was not built. The duplicate payload and the spare capacity of a call's lists are about an eighth of what it retains.
The rest of a worker's profile is flat: finding a call's bundle and settings, which a cache per function class would save, is under 3%.

## Delays

`bench features` showed `delayed-put` at 0.16 to 0.58 of release 0.3.0 in some runs, with a median of 50 ms. A delay ended only with the next request or tick,
and the faster server now often took the whole window of puts within its 1 ms. A leader now sets a timer, at most every 5 ms, since each reading of the clock is a commit.
