# Overload, slow functions and lost shards

[docs/overload.md](../docs/overload.md) describes the result.

## Problem

Measured on 4f8c142:

- At three times the capacity, successes fell to about zero, and 12 s of overload took 40 s to clear. A server ran every
  request in order, and the `Abandon` that would have cancelled it came behind it.
- 600 swaps that never return, from a client that had closed, made other clients wait for up to 15 s.
- One shard of 64 without a majority stopped the dispatch job, because every handler ended up waiting for it.

All figures below are single runs on a 32-core machine whose load average was 80 to 200 from other work. They show
whether something collapses, and are no measure of capacity. The mechanisms were measured together, except where stated.

## Deadlines

| Option | Verdict |
|---|---|
| Remaining time, counted from arrival at the leader | Not built. A gateway stops reading at 4 MiB per client, so under overload the oldest part of the queue is in sockets, where nothing counts it. |
| An absolute deadline | Needs clocks that agree. |
| Remaining time, and the client's clock reading at sending | Chosen. The age is the one-way delay above its recent minimum, as in LEDBAT. The minimum is frozen during a backlog, since it would otherwise follow the queue upwards. About 7 bytes and no allocation. |
| Shedding by queueing delay alone, as in CoDel | Not built. It would fail a program that submits a large batch and waits for it within its timeout. |

Channel operations have no deadline: refusing one costs a log command, as running it does, and `>!!` has no timeout.

Blocking callers at three times the capacity of one atom (216 swaps/s of 5 ms, timeout 1 s) had 161, 207, 211 and 224 successes a
second in four intervals of 5 s, with no unknown outcome. A read took 3 ms after the load ended.

## Admission of transactions

Deadlines at admission are not enough for transactions on several shards. Admitting is cheap, and the backlog then forms
at the coordinator, where a forwarded request can no longer be refused. So each shard bounds its running transactions by
Little's law. A window in the client was rejected, because its minimum multiplies with the number of clients.

Transfers between 200 refs on 3 servers, 100,000/s offered for 20 s, timeout 1 s; a closed loop had reached 34,000/s at load 86:

| Predicted latency allowed | Successes a second | Writes applied after their timeout | Machine load |
|---|---|---|---|
| A third of the timeout | 9,889; 16,813 | 54,724; 42,474 | 79; 89 |
| An eighth, or four commits | 18,046, calm 2.5 s later | 1,455 | 163 |

A third was the wrong first guess: with the wait before admission it left no margin. In the last run the cluster completed
only 13,000 to 21,000/s before the burst, and the load generator itself ran late, so the share of the capacity is not known.
In virtual time, `OverloadTest` requires 95% of a fixed capacity at three times the load.

## Sharing a loop

Each client had a slice of 2 ms. But a request that had waited for its bundle ran outside that slice, which is how a
looping function's first requests arrive, and so did the calls of admitted transactions. Now all three go through one
start-time fair queue per loop, which yields to the loop's other input.

Running calls on other threads would allow preemption, but needs a handoff for each call, or a guess of which are slow. It was not built.
A pause after slow calls lets others commit between two of them instead. A pause as long as the call would halve a lone heavy client's
rate whenever any other is active, so it is a quarter.

| Beside 32 atoms that are each swapped every 50 ms | Their p50 | p99 | Maximum |
|---|---|---|---|
| Nothing | 4.3 ms | 21 ms | 37 ms |
| 200 swaps of about 110 ms on one atom | 6.4 ms | 64 ms | 178 ms |
| 100 such transactions on two refs | 3.1 ms | 33 ms | 73 ms |
| 600 looping swaps with a timeout of 2 s, before the longer pause was added, at load 160 | 4.2 ms | | 2,802 ms |
| The same with it, at load 170 to 200, twice | 10.7 ms; 5.7 ms | | 3,609 ms; 4,885 ms |

The aim for the looping swaps was 3 s, so the last two runs missed it. A call may use 400 ms of CPU time, which is probably over 2 s on a machine
that is five times oversubscribed, and the last run had elections. A call on free keys is now stopped after three quarters of its remaining time.

With three servers sized for 32 cores each and pinned to 2 cores in all, the longest wait was 6,140, 2,623 and 6,823 ms before that, and
1,751, 2,236 and 5,105 ms after it. The runs did not alternate. So such starvation can still cause elections and miss the aim.
Without pinning, at a load average of 5, it was 603 ms even before. Stopping a call because its client is over its share is not built.

One slow call does not mark a client or a bundle: on a starved machine, a coordinator spent 4% of its time on calls that had been
deferred by mistake when it did.

## Failing fast

| Default | Verdict |
|---|---|
| Everywhere | Breaks programs that rely on an outage shorter than their timeout being waited out. |
| Nowhere, with an option | The dispatch job still stops. |
| Free the slot of a blocked handler | Breaks the bound of `:concurrency`, and needs a thread for each blocked task. |
| In handlers, until the value is acknowledged | Chosen. There an exception already means redelivery. A write whose future the handler may ignore still waits, or it would be lost. |

The signal is the time without a leader, and not a count of dead replicas: a replica that is being rebuilt is alive and has no vote.
A fixed delay for values that are given back would make retries grow with the outage; half of its age keeps them level.

Dispatch on 7 servers, two killed for 15 s, 7 of 64 shards lost, clean audits:

| Offered rate | Independent tasks within 1 s | Refusals |
|---|---|---|
| 400/s | 99.9% | 5,523 |
| 2,000/s, of which the starved machine completed only 1,200/s before the fault | 24.9% | 66,716 |
