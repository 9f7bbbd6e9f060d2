# The cost of a transaction on the servers

**Replaced in part.** Keys no longer follow a heavier key: they [move to a pool](key-routing.md). [A later entry](link-cost.md) continues the other measurements.

## Problem

A dispatch task cost 205 to 240 µs on three servers, against a target of 150. In a profile at 30,000/s with 400 clients, handling the messages between
shards took 22% of the CPU, a third of that in the function. Followers spent 12% on applying. The profile was flat, and its largest leaves were
first accesses to small tables. At the highest rate, the loop of the common executor of busy keys saturated first.

## Counts per task

Temporary counters in `bench dispatch --rate 10000 --clients 400 --scale 0.33`, three servers with two loops each, 18 s, one run per column.
Each column adds one change to the one before, and also has unrelated changes to cycles, buffers and followers' batches.

| | Before | Plain result, later following | Origin hints |
|---|---|---|---|
| `Propose`, `Granted` and `Deliver`, each | 2.42 | 2.41 | 2.40 |
| `Forward` | 0.28 | 0.33 | 0.09 |
| `Acknowledge`; `BusyKeys` | 0.73; 0.15 | 0.69; 0.23 | 0.73; 0.22 |
| Bytes between shards | 1,174 | 1,223 | 1,020 |
| Commands | 11.1 | 10.9 | 10.9 |
| Log entries; ReadIndex rounds | 2.45; 0.23 | 2.03; 0.19 | 2.35; 0.24 |
| Log bytes | 1,320 | 1,261 | 944 |
| of which `Execute` | 560 | 484 | 239 |
| Bytes on the network, with clients | 7,247 | 7,118 | 6,278 |
| KB allocated by the shard loops | 32.0 | 31.4 | 30.1 |
| µs in the shard loops | 198 | 200 | 215 |
| Load average of the machine, mostly other work | 15 | 43 | 51 |

The times decide nothing at those loads. Slower commits make more keys busy, which probably explains the forwards of the second column.

## Changes

**Plain result (measured; the last two columns above include it).** A transaction with deliveries returns a vector of its result and the acknowledged indexes. The driver is therefore encoded twice,
and logged in full beside its own patch. The experiment made the indexes a separate part, absent if all deliveries were acknowledged. Alone this saves few bytes,
because a patch implies the result only on the driver's own shard.

**Origin hints.** A client sent a dispatch to the parcel's shard, although the busy key is the driver. For one forwarded transaction in 16, the origin
now names the key that the coordinator owns. The client keeps, per piece of code, the last such key and a score per key index. The score serves
many busy keys in one role, and the key one busy key in any role. A table of busy keys in each client was rejected on paper: at 100 tasks a second it
would learn too slowly. The hint only selects the origin, so a wrong one costs a forward.

| `simulate contention --clients 16`, 5 ms commits, seed 1 | Before | After |
|---|---|---|
| pair, 512 in flight, per second | 26,300 | 31,600 |
| pair at 30,000/s, p50 / p99 in ms | 19.1 / 26.9 | 16.4 / 23.8 |
| hub at 30,000/s | 20.4 / 27.3 | 17.6 / 21.8 |
| hub, maximum in the first second | 367 | 364 |

**Later following.** A driver followed the group of the depots once their shared transactions took 5% of its time in hand-overs. That moved ten
transactions to the common executor for each that needed it. The threshold now grows with that ratio, up to a limit.

| Limit; dispatch in virtual time | 1, as before | 3 or 4 | 6, chosen |
|---|---|---|---|
| 45,000/s, 10 ms commits: the executor's share after 6 s, still rising | 20% | 16% | 14% |
| p99 then, in ms | 56 | 57 | 58 |
| p99 in the second after a step from 15,000/s | 75 | 241 | 97 |
| 30,000/s, 15 ms commits: p99 in the second of a power loss, three seeds | 391; 383; 357 | 379; 392; 373 | 365; 388; 368 |

**Fewer tables.** Claims, queued attempts and unacknowledged writes each had a table per pair of shards, and a session had five. Each now has one
per shard, and a session two. Accesses to them were about 4% of the profile, and the statistics' visit of every session 0.7%. The gain is unmeasured:
the one run had 222 µs in the loops at a load average of 58.

**Clojure's own clock reading.** `LockingTransaction` reads the time, so every `dosync` created a recording and an entry in a weak map, for 0.6% of the profile.

## Not built

- Fewer than three messages and two commands per participant. The channel's shard must log its grant before another shard may acknowledge a delivery.
- A bound on the common executor's load. With later following, 30 servers reached 158,000 of 180,000 tasks/s, then fell to 50,000 to 85,000/s with that one loop saturated.
- A faster cold start on one hot key. Every shard has queued an attempt before the key is announced, and each costs a hand-over.
- Encoding a held message when it is created. Encoding it after the commit takes 1.5% of the CPU, and 7% of the common executor's loop.
- Dropping `Defer` and `ReleaseBelow`. They are 3 of the 11 commands, but only 13 bytes, and share other commands' entries.

## Without shard 0, on real processes

Five servers, two refs on shards that keep their majority, one run each at a load average of about 70. An operation is a transfer and a read.

| Fault | Operations | Slowest |
|---|---|---|
| Shard 0's leader and another of its replicas are killed 6 s into 18 s of use | 384 | 292 ms |
| Those two are cut from the other three, and the refs are first used 2 s later, by 8 threads for 10 s | 397 | 928 ms |
