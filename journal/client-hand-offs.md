# Hand-offs, encoding and batch operations in the client

## Problem

With blocking handlers on JDK 17 a dispatch task cost its clients 236 to 254 µs, and the target was 0.7 times that. In the workers' profile, parking
and unparking were 41%, and the I/O thread paid for every unpark. One client's I/O thread took 2.7 µs for a swap, which limited the hot counter.

Unless noted, figures are single runs on a virtual Xeon that other jobs also used, where identical runs differ by up to 20%.
Shares of a profile are steadier than times.

## The floor

A test program woke parked threads in bursts, 50,000 a second on 11 cores, and each did about 5 µs of work. This is its CPU time per wake-up, in µs:

| Threads, burst | One thread wakes all | Each wakes two | Each wakes the next | The same, before it parks | Timed parks |
|---|---|---|---|---|---|
| 1,000, 16 | 29.6 | 27.1 | 24.6 | 25.4 | 27.7 |
| 1,000, 128 | 26.8 | 24.5 | 28.8 | 29.1 | 25.4 |
| 200, 16 | 20.9 | 22.0 | 22.0 | 21.7 | 22.9 |
| 200, 128 | 18.8 | 20.2 | 21.1 | 21.4 | 19.7 |

The guess that a chain would keep the work on one core was wrong: no order is cheaper. The number of threads matters. `futex_wake` alone is 8% of a worker,
and two thirds of that is the unlock after `pthread_cond_wait`, which wakes nobody. That fits a walk of the futex hash's chains, whose size Java cannot set.
A handler must wait 2.67 times per task, so 55 to 80 µs remain on JDK 17 whatever the client does.

## Changes

Shares are of one worker process, whose total also fell.

| Change | Before | After |
|---|---|---|
| A value waits for a finishing handler (`BacklogLimit`), and a handler takes its next value itself: parking and waking idle threads | 10.7% | 5.9% |
| A waker thread unparks batches of 16 or more (`CycleHandOff`): the share of the unparks of results on the I/O thread | All | 45% |
| Records are rescanned only when `Var.rev` has changed | 3.4% | Under 0.1% |
| With that, a transaction copies the bytes of its plain task, and only objects of classes that were taken are looked up: all encoding | 15.2% | 7.4% |
| Linked leases, and no reference object per lookup: delivery tracking | 7.4% | 5.3% |
| Windows in place of one take per value: the Java code of the I/O thread | 9.7% | 11.6% of a smaller total, so no visible gain in the client; it removes a request and a round trip |

| Hot counter, 4,096 in flight, one server that was saturated in each run | Swaps/s | µs on the I/O thread | µs in the client |
|---|---|---|---|
| After the changes above, four clients on one I/O thread | 352,000 | 2.7 | 8.1 |
| Striped budget (`UsageCounter`), no holder while a share is nearly empty; one client | 574,000 | 1.6 | 5.6 |
| A result touches no future, and the reads of new requests overlap; the server was 18% slower too | 485,000 | 1.8 | 6.6 |

The last row is within the noise. In its profile the first reads of a request fell from 6.0% to 3.2%. The time of the I/O thread is cache misses on objects that
callers wrote, so 700,000 swaps/s from one client were not shown. A process with 8 to 15 cores now has two I/O threads instead of one, which was not measured by itself.

The closed loop of `bench dispatch` polled its window every 200 µs on four threads, which was 18% of the producer process, or about 5 µs per task at 23,000/s.
It now polls a window of 4,096 every millisecond. That gain belongs to the benchmark, is at most those 5 µs, and was not measured by itself.

## The dispatch job

Three servers of 4 cores, 20 client cores and 4,096 tasks in flight, on a virtual AMD EPYC. These are single runs with a tenth of the data, and with faster
servers than those of 0.3.0, whose clients took 236 to 254 µs there. Steal time moved the figures more than any variant did.

| Variant | Steal | Tasks/s | Client µs | Context switches |
|---|---|---|---|---|
| Blocking, JDK 17, three I/O threads per worker process | 6%, 24% | 74,900, 44,700 | 197, 259 | 3.9, 4.3 |
| One I/O thread | 0% | 87,500 | 178 | 3.8 |
| Transparent huge pages | 8% | 74,800 | 192 | 3.9 |
| No waker thread | 9% | 72,800 | 204 | 3.9 |
| No `BacklogLimit` | 41% | 32,800 | 301 | 4.2 |
| Virtual threads, JDK 25 | 16% | 70,800 | 108 | 0.7 |
| Futures, JDK 17 | 9% | 55,000 | 101 | 0.9 |

The target of 0.7 times on JDK 17 was not reached: the best run has 0.73. More I/O threads gained nothing, so such a process has two again.

## Batch operations

One server and its client in one JVM, on three cores:

| Operation | Before | After |
|---|---|---|
| `alts!!` with `:default` on 20,000 empty channels | 8.5 s | 0.24 s, with polls that take nothing, 1,024 at a time |
| The same without an option, unchanged | 0.3 to 0.7 s | |
| 500 values | 153 to 269 ms with `poll!` | 3 to 32 ms with `take-batch!` |
| 5,000 watches | 1.8 to 2.7 s with `add-watch` | 0.08 s with `add-watch-async!` |
| Request and reply, in times of one `swap!` | 2.6 to 3.4 | 1.5 to 2.1, with a recipe that takes directly and does not wait for the deletion |

`add-watch` and `poll!` still take a round trip each, since each promises something about the moment of its return.

## Rejected

| Design | Why |
|---|---|
| Woken callers wake the next ones | No cheaper, and a caller that overflows its stack would strand the others |
| Reading a task's atoms ahead, which would save the first wait | That read would precede the `deref`, and so not be linearizable |
| `Var.rev` also in place of comparing a bundle's Vars | Its increment is not atomic, so a race could run old code. For records a scan sets it to a value to which no lost increment can return |
| A window that always renews at the acknowledgement | A sole handler that acknowledges and then takes would get the values out of order. Its window is 0 while it runs |
| A table of call sequences per thread | A thread that stops calling would retain it |
