# Fewer turns in a cycle

## Problem

At 30,000 tasks a second from 400 clients, a task cost the servers 225 to 250 µs, and 97 µs at the highest rate of 16 clients. Temporary counters on three
unpinned servers (AMD EPYC, 32 virtual cores, JDK 17, full data) showed, for one server:

| | Per ms | Mean µs |
|---|---|---|
| Turns of the network loop | 1.5 | 473: reading 155, splitting and sending to peers 62, sending to clients 190 |
| Turns of shard loops | 30 | 51 |
| Wake-ups of workers | 6.5 | |
| Syncs | 1.2 | 549 |
| Entries of its leaders, from closing to release | 6.6 | 3,616 |

So each of the 16 loops had a turn in every cycle, and each sync added more. Two thirds of those turns only appended one entry and acknowledged it.

## Changes

| Change | Why it is safe |
|---|---|
| A follower encodes its acknowledgement when it appends, and the network loop holds it until the WAL is synced. A sync wakes a loop only for a vote, a copy of the log, or a commit that the leader's own sync completes | The acknowledgement leaves after the same sync as before. If a later leader replaces the entry meanwhile, the effect is that of a delayed message. It is bound to its connection, and a new connection makes the follower repeat it |
| With two or more messages in flight to a follower, only a majority gets an entry at once. The others get it with the next entry, or when their pipeline drains, the log commits or a ReadIndex round starts | It only delays messages. It needs no timer: a silent follower delays an entry until the next one, or until the other follower's last acknowledgement |
| A loop creates its state for a client at the client's first packet | Before, all 16 loops visited all 400 clients 20 times a second, although a third of them lead a shard |
| A loop reads and writes its sockets through one buffer each, and writes a frame at once | A buffer that a full socket still holds is replaced. TLS keeps parts of a read, and so allocates for it |
| The deadline of a cycle is 0.1 ms plus twice the network loop's turn, up to the previous 0.7 ms | Pacing affects no safety property |

## Measurements

A build with temporary switches changed its variant every 1 to 2 s within one run, so all variants share the JVM's state and the host's load. Each figure is the median of
three or four such windows. CPU time leaves out compilation. The p99 is the median of those of 200 ms, so it leaves out most pauses.

| 30,000 tasks a second, 400 clients, the EPYC with no steal time | Server µs | p50 ms | p99 ms | Per ms: network turns; shard turns; wake-ups |
|---|---|---|---|---|
| Every follower gets each entry at once, and a sync wakes each loop | 233 | 25.3 | 32 | 2.0; 41; 7.9 |
| A sync wakes no loop | 231 | 25.0 | 32 | 2.1; 24; 7.9 |
| **Followers also take turns** | 227 | 24.9 | 31 | 2.1; 20; 7.8 |
| Not chosen: output to peers leaves before the poll | 234 | 24.9 | 33 | 1.7; 22; 7.3 |
| Not chosen: a free thread polls without waiting for running turns | 246 | 20.4 | 29 | 3.6; 27; 7.4 |
| The last two, with a target of 0.2 ms | 265 | 21.4 | 36 | 2.8; 28; 10.3 |
| Not chosen: a deadline of 0.1 ms plus three network turns, up to 1.1 ms, and a target of up to 0.7 ms | 192 | 28.5 | 35 | 1.7; 17; 3.6 |
| Not chosen: the WAL on a thread of its own | 227 | 23.5 | 30 | 2.2; 21; 6.8 |
| Clients' loops do not sleep, which costs them 47 µs | 228 | 25.7 | 35 | 1.8; 18; 7.6 |
| Slices of 2 ms for clients' work | 227 | 25.1 | 32 | 2.1; 20; 7.8 |

The whole run had a p99 of 39 ms. **Half the turns saved only 3%, which is near the noise, and both targets are missed: 130 µs and a p99 of 25 ms.** The first row still holds its
acknowledgements, so it only approximates the old code. All rows have the lazy state of clients, which was not measured by itself: in two profiles, the ticks of clients fell from 4.0 to 1.1 µs per task.
No row has the reused buffers. The longer cycle is the largest gain in CPU time, but raises the latency, and was not run through a failover.
On saturated servers of 2 cores, with 7% steal time, it, the free poll, the chosen variant and the first row all gave 24,800 to 27,100 tasks a second.

| On the same machine, pinned | Zipf keys per second; server µs | One task at a time: p50 ms; server ms |
|---|---|---|
| Deadline 0.7 ms and target 0.4 ms, as before | 324,000; 16.1 | 4.6; 4.7 |
| **Proportional deadline** | 346,000; 19.0 | 5.2; 6.2 |
| A free thread polls without waiting | 375,000; 17.0 | Not measured |

One task at a time misses its 2 ms. A sync takes 0.36 ms there, and the code is barely compiled at 200 tasks a second. On a Xeon both deadlines gave 2.8 to 2.9 ms.

| Hot counter, 1,024 in flight, 11 shared cores of a Xeon | Per second | Server µs | Wake-ups per ms |
|---|---|---|---|
| Deadline 0.7 ms and target 0.4 ms, as before | 346,000 | 3.9 | 0.4 |
| Proportional deadline, and a target of 4/7 of it | 380,000 | 4.6 | 1.8 |
| **The same with a target of at least 0.2 ms** | 390,000 | 4.0 | 1.2 |
| With at least 0.4 ms | 351,000 | 3.7 | 0.3 |

The counter's leader then computes for three quarters of the time, mostly in evaluation, so pacing has little more to give.

With the reused buffers, sending a packet took 1.3 µs outside the kernel instead of 2.1, in one profile each at 15,000 tasks a second. The two runs had different batches,
so their totals cannot be compared. The gain is about 2% of a task.

An idle cluster of three servers, 200 s after its start and beside one of 0.3.0 on the same cores, used 126 ms of CPU time per second against 131. After 50 s, while both
still compiled, the figures were 296 and 291. That is one run, from before these changes.

## Rejected: a least time between polls

400 clients at 13,000 tasks a second, on 11 cores of a Xeon that had other load.

| Polls | Server µs | p50 ms | p99 ms |
|---|---|---|---|
| **As soon as a cycle ends** | 270 | 14 | 23 |
| Every 0.4 ms | 226 | 22 | 31 |
| Every 0.7 ms | 207 | 30 | 38 |
| Every 0.7 ms, with output to peers sent at once | 215 | 21 | 30 |
| Every 1.1 ms, likewise | 194 | 28 | 42 |

Twice the latency buys a quarter of the CPU time. On the EPYC, overloaded runs with cycles of 3 ms still cost 170 µs per task, at 25% steal time. **No pacing came near 130 µs with 400 clients.**
What remains is per task and per packet: each client has too few messages to share a frame.

## Wrong guesses

- A follower's turn was expected to cost 20 µs, mostly in cache misses, and fewer turns to save a tenth. The turns after a sync cost a few µs each. CPU time follows the wake-ups instead.
- The p99 was expected to be that of collections. It is already 31 ms in the typical 200 ms, 1.25 times the median, so the median is the first obstacle. By our count a task crosses a server about 22 times. What adds the other 8 ms was not traced.
- `RaftLog.getFloorEntry` has up to 3% of a profile, but is not called: its samples include SHA-256 and no `TreeMap`, so the compiler's debug information is wrong.
- Attaching a profiler to a running server made it compile again, with a third of all samples. Start the server with the agent.

## Not built

- Client sockets on a thread of their own. They would shorten the cycle, and so lower the latency and raise the CPU time.
- Delivery between local shards within a cycle. It is already faster than between servers, and a transaction waits for its slowest shard.
- One Raft message per peer for all shards. They share a frame, and decoding them is under 1% of the profile.

The commit "Lengthen the cycles of a server with many clients" has the longer cycles, and the next one reverts it: they add latency, and were not run through a failover.
[Later runs](saturated-clients.md) took them through a failover, and did not restore them.
