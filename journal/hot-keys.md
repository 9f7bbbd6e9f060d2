# Hot keys

**Replaced in part.** [Sequencing](sequencing.md) has replaced the locks, redirects and key loads of this entry.

## Problem

The dispatch job saturated near 2,000/s with idle servers when a commit took 9 ms. It must hold 30,000/s with commits of about
5 ms, and drain a backlog.

## Method

`bin/lockstep simulate contention` runs the production node, state machine and client core in virtual time: 5 servers, 64 shards,
400 clients, open loop. Computation takes no time, so the figures are the protocol's limits and say nothing about CPU. They cover
the `dosync` alone, not the put, take and deref around it. A cold key on a fixed shard stands for the delivery. Each figure is
from one run with seed 1, of 2 to 8 virtual seconds; ranges cover the last seconds. "5 ms" is nominal: at light load a swap,
which is one commit and one round trip of about 3.4 ms, took 7.1 ms, and under load both grow.

## Why timestamp ordering collapsed

A participant's key is locked for two commits and two hops, an estimated 14 ms at 5 ms commits. That allows 70 transactions a second.

1. **Misrouting.** A client learned of a hot key only from its own replies on that key, which came late exactly when the key was
   congested. Even the hub pattern completed only about 200 of 30,000 a second.
2. **One transaction per round trip.** A longer queue did not raise throughput. The pair pattern completed about 130 a second.
3. **Head-of-line waiting.** Queue order was fixed, so a transaction that waited for one remote key stopped its coordinator's hot
   key, and with it the keys of every transaction behind it.
4. **The slow path.** On a busy coordinator every transaction took five commits, which kept the queues occupied.

The hub and pair patterns show the first two. The last two follow from the design and were removed together.

## Decision

Serializability needs only that an attempt holds all its keys when it executes; the timestamp order only prevented deadlock. So
order became a scheduling choice of the leader, and wound-wait prevents deadlock.

- A coordinator's keys are never locked, and there is no `Sequence` round.
- A lock belongs to a coordinator, not to an attempt, so a batch costs one round trip.
- Shards count attempts per key and tell clients, in replies and by a push.

Nothing is optimistic. A recall reorders attempts only before execution; the attempt keeps its timestamp,
and the call does not run again. `Begin` with the timestamp, `Propose`, `Grant`, `Yield`, `Execute` and `Apply` are all logged.
`Recall` is not: it changes no state, and is repeated until the coordinator logs `Yield` or `Execute`.

## Results

p50 / p99 in ms at 30,000/s:

| Pattern | 1 ms commits | 5 ms | 10 ms | Timestamp ordering |
|---|---|---|---|---|
| dispatch | 4.4 / 6.6 | 24 / 39–44 | 50 / 110–128 | 1 ms: 4.4 / 8.3–10. 5 ms: the backlog grows by 8,000/s. 10 ms: it grows even at 5,000/s |
| hub | 4.0 / 4.9 | 21 / 26 | 42 / 51 | 5 ms: collapses |
| pair | 4.1 / 4.9 | 20 / 24 | 41 / 50 | 5 ms: collapses at 1,000/s |
| zipf | 4.3 / 8.8 | 35–48 / 226–287 | overloaded | 5 ms: the backlog grows at 5,000/s |

Highest rate that was run without a growing backlog. No higher rate was tried, except where one is given:

| Pattern | 1 ms | 5 ms | 10 ms |
|---|---|---|---|
| dispatch | 30,000 | 60,000 (25 / 50–68 ms) | 30,000. At 60,000 p99 is 570–670 ms and the backlog grows by about 500/s |
| hub, pair | 30,000 | 30,000 | 30,000 |
| zipf | 30,000 | 30,000; not 60,000 | 15,000 (63–87 / 350–530 ms); not 20,000 |

With 5 ms commits at 30,000 dispatches/s, a power loss of one server gave a p99 of 300 ms in that second and a maximum of 640 ms.
The next second was calm.

### What each change gains

| Variant | dispatch, 5 ms | dispatch, 10 ms | zipf, 5 ms | pair, 5 ms |
|---|---|---|---|---|
| Everything | p99 39–44 ms | p99 110–128 ms | p99 226–287 ms | p99 24 ms |
| Locks are not shared | The same | p99 1.2–1.7 s and rising | The backlog grows by 15,000/s | About 60/s |
| Loads only in replies¹ | p99 above 500 ms for 4 s, then 38 ms | The backlog grew for all 7 s | p99 420 ms | 43 / 66 ms at 10,000/s |

¹ The push came together with two smaller changes, which were not measured apart: reported loads are corrected for the phase of
the decay, and a client lets a load fall only gradually. The first is probably what lets the pair pattern settle on one coordinator.

With the push, a cold start at 10,000 dispatches/s has one slow second (p99 178 ms). The hub pattern's first second has a p99 of
640 ms, because transactions that were misrouted to 63 coordinators take turns.

## One common coordinator

Commit 2c90a30 sends hot transactions to one fixed shard, so that they all share its locks.

| Sent there | dispatch, 5 ms | dispatch, 10 ms | zipf, 5 ms | zipf, 10 ms |
|---|---|---|---|---|
| None | p99 39–44 | p99 110–128 | 35–48 / 226–287 | Overloaded |
| Busiest key's load at least 200 | | p99 89–99 | 24 / 42–50 | |
| Second key's load at least 40 (60 for zipf at 5 ms) | p99 42–46 | p99 114–116 | 31 / 71–78 | Drains after a slow start |

It is the best design for Zipf transfers on a slow network, and gains little for the main job. It puts a large share of the
evaluation on one event loop, which virtual time does not charge for, and makes transactions depend on a shard that holds none of
their keys. It was removed, and came back for contended keys only; see `slow-networks.md` and [below](#collapse-under-a-backlog).

## Limit of lock sharing

A key that many *different* coordinators need serves one of them per round trip, and a batch waits whenever its coordinator's own
key is locked. In overload the Zipf pattern at 5 ms still completed about 30,000/s, and at 10 ms about 15,000/s, so throughput
levels off; it does not keep rising with the queue.

## Collapse under a backlog

Once behind, the job stayed at 21,000 to 23,000/s on one machine with half-idle loops. The simulator reproduced it with a limit on the
transactions in flight, and a dump of the key queues showed the causes. Each figure is from one run with seed 1. "Late" counts
transactions over 1 s.

| Scenario | Before | After |
|---|---|---|
| 15 ms commits, 64 shards, 400 clients, 12,000 in flight, 30,000/s, power loss of the channel's leader | 28,473 late in 7 s; the backlog grows; maximum 7.1 s | None late; maximum 667 ms |
| The same with 20 ms and 20 shards | 12,416 late in 9 s; maximum 5.2 s | None late; maximum 845 ms |
| 25 ms, 12 shards, 16 clients, 12,000 in flight, 60,000/s | Completes about 42,000/s for 3 s | Holds; p99 275–326 ms |
| 15 ms, 30 servers, 120 shards, 2,400 clients, 100,000/s from a cold start | The simulator exhausted its heap of 3 GiB | Holds; p99 221–259 ms. 11.5% are redirected in these first 3 s |
| Zipf transfers, 10 ms, 4,096 in flight | 9,000–13,000/s | 56,000–58,000/s after the first second, half of them on shard 0 |

### Causes, and what each change gains

1. **Clients disagreed on the common coordinator.** It was the shard of the busiest key, and the busiest driver and depot have
   similar loads. Two coordinators then took turns on every hot key. With shard 0 alone as the change, the third scenario held
   60,000/s, with a p99 of 680 to 930 ms.
2. **A misrouted transaction stayed misrouted.** Each cost its hot key a whole lock, and delayed the others with their own locks held.
   Redirecting took the 20 ms ramp from 791 late transactions to none. Zipf transfers at 15 ms and 30,000/s drain with it, and
   without it their backlog grows by 20,000/s.
3. **The first report decided.** The first attempts of a burst queue before their key is contended. With 64 shards they took turns for
   2.5 s. Taking the loads from every report, including the answers to queries, took the first 2 s from 5,452 late transactions to 1.
4. **Local waiters split the common coordinator's batches,** so chains of waits grew with the number of transactions. Sharing a
   timestamp for a round trip gains nothing at 30,000/s and 20 ms or for Zipf transfers. At 25 ms, from a cold start to 100,000/s, it took
   p99 from 622–1,076 ms to 419–746 ms, and the late transactions from 632 to 10.
5. **Contention was judged by the commit latency,** which omits the time that messages wait for a busy loop. It now uses the measured
   duration of locks, with a threshold about 3 times lower. Virtual time cannot show the first part. A threshold 2.5 times lower, with
   half the minimum load, took the late transactions of a 25 ms ramp from 1,709 to 59, before redirection existed.

Redirection created a new fault. With uniform transfers at 200,000/s and 25 ms every key was contended, and 46% of the transactions went
to shard 0, whose one loop could not have run them. Allowing 2,048 contended keys in the cluster gives 2.2%, and 8,192 gives 6.9%.
The dispatch pattern is the same with either. It sends 4% to 13% of its transactions to shard 0.

### Tried and removed

| Option | Result |
|---|---|
| For unknown keys, prefer the name prefix that most busy keys have | With redirection, p99 405–776 ms without it and 419–746 ms with it |
| Report loads from 6 instead of 12 | Worse with 400 clients: 2,597 late against 791 |
| Two redirects instead of one | p99 278–459 ms against 288–516 ms |
| Keep a timestamp open for 5 commits | No better than until the first execution |

Shared timestamps were expected to be the main fix, and alone they gained nothing in the closed loop. The suspicion that a blocked attempt
should give up its other locks was not tested: waits stopped cascading once the routing was right. Resend timers played no part.

Zipf transfers on real processes gave 6,100–25,700/s before and 12,800–38,600/s after, in three alternating runs on six shared cores. The
later build had other changes too, and the noise allows no conclusion.

## Cost of a transaction

The channel's shard handles `Propose`, `Grant` and `Apply` for every task, and its loop saturated first. Its profile was mostly cache misses
in hash maps. Claim ids also collided, because fastutil's mixing function ends with the same shift that `HashMap` applies, which undoes it.

| Change | Gain |
|---|---|
| A lock has a linked list of holders, a claim keeps its keys, an outbox is one linked list | Transaction bookkeeping fell from 35.5% to 30.2% of a simulated run's CPU |
| `IdTable` for claims, attempts and deliveries; adjacent hash codes for deliveries | From 25.5% to 23.6% in another run, plus about 2% in `IdTable` itself. That run has no deliveries |
| Both, in a test program with one channel leader and 10,000 held deliveries; 3 runs | Per task: link messages 3.2–4.0 µs to 1.5–2.5; client requests 1.3–1.8 to 0.7–1.3; a follower 3.9–5.0 to 1.9–3.1 |
| An entry without outputs stays open | 23% fewer Raft entries at 30,000/s and 25% fewer at 5,000/s, with 64 shards and 1 ms commits |

The loop of a hub's shard has a flat profile. Evaluation is about a fifth of it, transaction bookkeeping a third, and codecs a fifth.
No single part is worth more than a few percent, so no change was made for the hub alone.

## Wrong guesses and bugs

- Batching was expected to be the main gain for dispatch. At 5 ms it gains nothing; it matters at 10 ms and for transfers.
- Piggybacking each shard's list on replies was expected to suffice. At 75 transactions/s a client hears from a shard about once a
  second, and meanwhile compares loads of different ages.
- On paper, recalling each holder by its own age breaks batches up, so a lock has the age of its oldest holder. This was not measured.
- After a forced recovery, a waiting claim could be granted after a new write, and its replayed `Apply` then overwrote that write.
  `ForcedEpochTest` found it at seed 958, beyond its default 300. Waiting claims are now withdrawn.

## Checks

6,000 simulator seeds pass. The simulator catches bugs planted in each new path: a read that waits for only one holder of a shared
lock (seed 28), ignored or stale writes of attempts that share a lock (seed 2), ignored recalls (seed 3), values from before a
`Yield` (seed 9), and locks missing from a snapshot (seed 2). So its workload needed no extension.

## Not built

An uncontended transaction still takes three commits. Sending `Propose` before `Begin` commits would save one, about a fifth of the
latency. It needs proposals outside the numbered link, attempt ids that include the term, and removal of a dead leader's orphans.
A second look found three more costs. A `Propose` could overtake an `Apply`, so the coordinator would have to remember every remote write
until it is acknowledged. Proposals would need their own retransmission, or a participant's failover would restart every attempt. And a
leader that cannot commit could still lock keys on other shards.

## Channel backlogs in snapshots

Capturing a channel copied its buffer on the event loop. `ChunkedQueue` shares chunks of 1,024 values and copies on write. For a
million values, the copy took 6.7–7.4 ms in a small test program and the chunked capture 0.5–0.7 ms (3 ms on its first run). The
80 ms seen earlier in a server was not measured again.
