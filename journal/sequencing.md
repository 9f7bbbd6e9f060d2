# Sequencing transactions

**Replaced in part.** [Pools](key-routing.md) have replaced the choice of coordinators for busy keys, and keys now [move](key-moves.md). The order of transactions stays.

## Problem

The lock protocol (last commit 4e46cdf; see [hot keys](hot-keys.md)) had four faults that tuning could not remove.

- Transactions on two contended keys ran on shard 0. When that lost its majority, two busy refs on healthy shards stopped, even for reads.
- Puts reached a channel in another order than their transactions took effect.
- A put inside a branch or a helper was discovered on every call, with the hot key held across the network: 460 to 710/s against 32,500/s.
- Conflicts caused recalls and redirects, and an uncontended transaction took three commits.

The aim was one position per transaction, agreed through the logs, with no abort on a conflict, no shard but the transaction's own, and two commits.

## Method

`bin/lockstep simulate contention`: 5 servers, 64 shards, virtual time, computation free. Each figure is one run with seed 1, on the data path
from before gateways, for both protocols. Figures are p50 / p99 in ms, or p99 alone, of the transactions submitted in one second. "Late" is over 1 s.

## First design: a fixed position (731bc9d)

The coordinator proposed a position from a hybrid clock. A participant accepted it unless a later transaction had taken the key, and every key, local
ones too, was used strictly in position order. Only attempts with one coordinator and one position could run in any order.

It was correct, and with 5 ms commits its steady state beat locks: 20 / 38–42 against 24 / 51–54. With 15 ms commits at 30,000 dispatches/s it did not:

| 15 ms commits, 12,000 in flight | Locks | Fixed position | Final design |
|---|---|---|---|
| Calm | 77–79 / 170–187 | 74–76 / 416 or more, still recovering | 65–67 / 97–110 |
| Power loss of the channel's leader | p99 463, maximum 709, none late | p99 1,749, 7,537 late | p99 411, maximum 539, none late |

The cause is head-of-line waiting. The coordinator of the busy keys runs about a fifth of all transactions, and nearly every one of its batches has a
member that waits for some warm key. All later batches wait behind it, and hold their own warm keys meanwhile. Wider spacing of positions, and grouping
up to 8,192 keys, left over 1,000 late. The run without any spacing never recovered. Two faults of the routing, below, were still present in these runs,
so the table overstates the cost of the fixed order alone; the next table shows the change by itself.

## Final design: an agreed rank, and the highest bound as the position

The proposed value became a *rank*, which orders the queues. Participants still grant strictly by rank, because a grant lasts a round trip and cannot be
taken back. On the coordinator a run takes no time, so a ready attempt may overtake one that waits. The position is the highest of the bounds that the
shards log, as in Skeen's multicast.

That is weaker than a schedule fixed in advance: the order on a coordinator's keys depends on when grants arrive, and a position is fixed only when the
last grant has. It also removed code: per-key last positions, the dequeuing of attempts with overdue votes, and a command for appending puts.

Each change by itself, in the order made; 15 ms commits, 16 clients, the two seconds from a power loss:

| Change | p99 | Late |
|---|---|---|
| Fixed position | 1,616; 1,319 | 6,343 |
| Overtaking on the coordinator | 1,036; 570 | 336 |
| The same without spacing of ranks | 1,082; 577 | 407, and a cold start has 4,649 late instead of 2,005 |
| The same without groups and without urgent announcements | 3,180; 2,191 | The backlog never drains |
| From here on after a ramp, with lower thresholds, and a new leader inheriting its own busy keys | 1,556; 1,278 | 2,857 |
| A group weighs as much as all its transactions | 1,230; 881 | 889 |
| A new leader gets the whole table of busy keys | 396; 91 | 0 |

## Against locks

| Pattern, commit | Locks | Final design |
|---|---|---|
| dispatch, 1 ms | 4.5 / 6.7 | 3.6 / 6.1 |
| dispatch, 5 ms | 24 / 51–54 | 20 / 37–41 |
| dispatch, 5 ms, the second in which all hot keys change | 25 / 71 | 20 / 45 |
| dispatch, 5 ms, 20 shards, power loss | p99 312, maximum 386 | p99 297, maximum 380 |
| zipf, 5 ms | 28 / 62 | 22 / 28 |
| zipf, 10 ms, 4,096 in flight | About 53,000/s | About 86,000/s |
| hub, 5 ms | 22 / 27 | 19 / 26 |
| pair, 5 ms | 22 / 27 | 19 / 28 |
| **dispatch, 5 ms, the second after a step from 3,000 to 30,000/s** | p99 60–74 | **p99 121–250** |
| **dispatch, 15 ms, the first second from idle to 30,000/s** | p99 354, none late | **p99 971, 186 late** |
| **hub, 5 ms, the first second** | Maximum 65 | **Maximum 414** |

A burst on keys that nobody knows to be busy is the price of having no redirect. Each transaction that is misrouted before the announcement costs its key one
hand-over. Handing a queued attempt to the right coordinator would remove that, and is an abort on a conflict.

### Real processes

Both protocols on the data path with gateways. The dispatch job at full size, 30,000/s and 400 clients, on a quiet 32-core machine. The later
build also has gains in the client and the codec.

| | Server CPU per task | p50 | p99 |
|---|---|---|---|
| Locks (4e46cdf), one run | 225 µs | 56 ms | 91 ms |
| Sequencing (6d19e7e), two runs | 203, 214 µs | 48–50 ms | 80–81 ms |

With a twentieth of the data, where keys are far hotter, a build from before the next paragraph's change fell behind at 30,000/s, with 320 to 350 µs per task.
One loop seemed saturated. Locks held that rate with a tenth of the data, and were not run with a twentieth.

A tenth of the loops' time there went to busy keys. Every shard sent its whole list to all others up to four times a second, and slow commits made more
keys busy. Virtual time had not charged for it. Shards now announce changes, with a refresh every 5 s, count over 2 s instead of 1, and keep names that are
used once out of the table. In the simulator, on the newer data path, that version has 61 / 115 with 15 ms commits, and p99 385 through the power loss.

`bench transfer` at 9ca5f6c, three servers, 1,024 in flight, 6 s each, alternately. The machine had a load average of 70 to 160 from other work, so
rates differ twofold between runs and decide nothing.

| Pattern | Locks, per second | Sequencing, per second | Locks, server µs | Sequencing, server µs |
|---|---|---|---|---|
| hub | 24,600; 47,600; 58,800 | 55,000; 52,700 | 115; 129; 144 | 86; 75 |
| zipf | 26,500; 19,500 | 30,100; 22,700 | 189; 193 | 145; 139 |
| pair | 42,500; 42,000; 29,200 | 33,000; 21,100; 37,600 | 138; 123; 97 | 90; 105; 68 |
| uniform | 30,800; 31,400 | 26,300; 47,000 | 123; 103 | 135; 98 |

The pair was slower in two rounds of three. Its busiest loop was 38% busy, and half its transactions are forwarded, which adds two hops between
descheduled threads. In virtual time, with 512 in flight, it completes 38,000/s against 30,000/s.

A put in a branch and one in a helper ran at 16,300 and 14,900/s on a hot key, against 17,100/s for one in the body.

## Choosing the coordinator

| Option | Verdict |
|---|---|
| Clients keep key loads | Removed. Thousands of tables disagree, and a request's shard is fixed once it is numbered |
| The origin forwards | Kept. It costs one hop and no commit. The origin is a participant anyway, so its grant can bind the request |
| Choose after the votes | Not built. Every transaction on a hot key would pay a round trip |
| Move the ownership of busy keys | Not built. Reads, watches and sessions would have to follow |
| A key's shard names another coordinator for it | Kept. A lost coordinator then blocks the same keys that a lost new owner would |

The last option means that a transaction can run on a shard that owns none of its keys, though only on one with a busy key that they are often used with.
With 15 ms commits that shard ran 15% to 22% of the dispatches, and about a third of them were forwarded.

## Wrong guesses and bugs

- Groups were first weighed by their busiest key. The top driver and the top depot have similar loads, so the group changed its shard every few seconds,
  and two coordinators took turns on every hot key meanwhile.
- Late tasks after a failover looked like a cost of the order. They came from 13 new leaders that routed their backlog with empty tables.
- A reply that waits for no commit could overtake `Attached`, and the client dropped it. The simulator found that in 3 of its first 200 seeds.
- A late copy of a proposal made a second claim for an attempt that had been applied, and a forced recovery then replayed the effects. A replay now
  carries the position, which such a claim exceeds.
- A coordinator that declined for a reason that the origin could not see caused an endless loop of probe and forward. Repeated probes are now paced.

## Not built

A participant could pass a value on without a commit of its own if queued grants were logged. That would shorten a hand-over by about a third, and would
make every queued key stuck when its coordinator is lost.
