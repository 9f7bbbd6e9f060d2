# Cycles on a pool of threads

**Replaced in part.** [Fewer turns in a cycle](turns-per-cycle.md) has the present deadline, and later measurements.

## Problem

A server had one network thread, one WAL thread and a fixed number of shard loops, each a thread with a fixed set of shards.

- At the highest rate the loop of the channel's leader was the limit, while a third of the cores idled.
- Every message passed three threads, also on an idle server. Spinning hid that for one caller, at 28 ms of CPU time per task.
- The length of a cycle came from the commit latency, the number of active connections and the number of peers.

## Design

Loops are serial queues, one per shard, and a pool of threads runs their turns. The network loop and the WAL are two more loops.
`CycleScheduler` has the one rule: a cycle has a deadline, and a thread is added only for work that would miss it.

`data-path.md` rejected running shards on the network thread, because one slow function would stop them all. Here the network loop belongs to no
thread. A monitor notices a turn that takes too long, and another thread takes over the other loops, as in Go's scheduler.

The simulator does not run the pool. Its loops stay independent, which allows every order of turns that the pool can produce.

## Measurements

An AMD EPYC virtual machine with 32 cores, JDK 17 and 16 shards. **Every figure is one window of 10 s.** Variants of the pool were switched
within one run, so later windows have a warmer JVM. Windows with more than 3% steal time are left out. Every finished run passed its audit.

| | Fixed threads (b59a66ff) | Pool, with target and deadline at 0.4 ms |
|---|---|---|
| Highest rate, three servers of 4 cores | 67,200/s, 113 µs, p99 157 ms | 76,100 and 78,400/s, 121 and 119 µs, p99 123 and 126 ms |
| 30,000/s, 400 clients, nothing pinned | 228 and 226 µs, p50 24 ms, p99 39 and 165 ms | 255 and 264 µs, p50 27 ms, p99 43 ms |
| One task at a time | p50 3.5 ms, 28.8 ms of server CPU | p50 4.6 ms, 6.8 ms of CPU. In a later run 3.7 and 3.3 ms |

So the pool raised the highest rate by 13% to 17%, and **cost 12% to 16% more CPU time at the calm rate**. It missed the goal of 2 ms for one task.
It stays for the rate, and because a slow function now delays one shard.

| Variant of the pool | Result |
|---|---|
| Target and deadline of 0.15, 0.25, 0.4, 0.6 ms, calm | 303, 279, 255, 236 µs, at a p50 of 25, 25, 27, 31 ms |
| The same at 0.8 ms, highest rate | 70,600/s, 117 µs |
| The longest turn first; slices of 1 ms; a sync as soon as a follower appends; one thread fewer | 75,100 to 76,600/s, so no gain |
| A loop prefers its last thread | A turn took 43 µs instead of 44. Dropped |
| The WAL on a thread of its own | One task: p50 3.8 and 3.9 ms against 3.7 and 3.3, and 114 context switches against 84. Under load steal time hid any difference. The commit "Experiment: sync the WAL outside the pool of workers" has the idea, and the next reverts it |
| A hot counter, on a shared Xeon, with a deadline of 0.3, 0.4, 0.7 ms | 400,000; 382,000; 343,000 and 341,000/s |
| `O_DIRECT`, in a micro-benchmark on that Xeon | 37 µs of CPU instead of 108 for 256 KiB, and no gain up to 16 KiB: about 0.6 µs per task. A trial in the server failed in a write, for a reason that we did not find |

Four later changes were **not measured by themselves**, and not at the calm rate: the deadline of 0.7 ms beside the target of 0.4 ms, cycles that do not wait for a sync,
mailboxes that pass their buffers on, and loops that tick together. A deadline that also waited for syncs had raised simulated latency on slow disks by 23%.

An idle cluster of three servers on three shared cores, 40 s after its start and still compiling, used 122 ms of CPU time per second in the pool's threads,
against 104 in the loops of 0.3.0. Before the loops ticked together the figures were 108 and 70. A warm idle cluster was not measured.

### JVM options

With those four changes, and the cheaper shards of that time. The highest rate with the shipped options is missing, because its run had the failed `O_DIRECT` trial.

| Options | Highest rate | Five servers of 2 cores at 30,000/s, the channel's leader frozen |
|---|---|---|
| Shipped | Not measured | No late task, p99 446 ms, 225 µs |
| Default trap limits, `FreqInlineSize=120`, `InlineSmallCode=1000` | 92,000/s, 95 µs | 952 late tasks, p99 840 ms, 231 µs |
| The parallel collector | 85,000/s, 102 µs, young pauses of up to 66 ms with a quarter of the data | Not measured |

One run each is weak evidence, but it agrees with [the earlier runs](failover.md#compilation), so the options stay.

## Wrong guesses

- One thread was expected to carry a calm server. With 400 clients the network loop's turn alone takes 0.4 ms of a cycle of 0.57 ms, so the deadline hardly
  matters below that, and each cycle wakes four threads. Parking and waking were about a sixth of the CPU time on that machine.
- Removing the hand-offs was expected to halve the time of one task. A sync takes 0.3 ms there, and an idle core wakes slowly, which spinning had hidden.
- Profiles show 1.6% in `RaftLog.getFloorEntry` and `getTermId`. Their callers already answer from the last term, so those samples are probably
  attributed wrongly. They also appear with `-XX:+DebugNonSafepoints`.

## Not built

- Client sockets in a loop of their own, which would shorten the cycle of a server with many clients.
- Messages between two shards of one server within one cycle. They still pass the network loop's next turn, though no other thread.
- Heartbeats and acknowledgements merged across shards. They share a frame, but each is a message.
