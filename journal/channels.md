# Channels in the shard state machine

**Replaced in part.** [Turns](turns-for-transactional-puts.md) have replaced the overfill of a buffer by a transaction. An unbuffered channel now refuses the put of a transaction and that of an `alts!`.

## Problem

A channel must hand each value to one taker at a time, in FIFO order, and redeliver only when the taker fails. One channel's
shard has to take 150,000 commands a second, with a million values buffered or 5,000 held by one worker. Acknowledgements and
puts must also join transactions that other shards coordinate, without making the channel a lock.

## Decision

The log carries the client's operations, and every replica runs the same matching, so deliveries cost no log bytes. Each change
ends in one function that admits parked puts, serves demand in turn, and wakes waiters. Unless a figure is given, the choices
below rest on reasoning.

- **Returned values** sit in a heap by value id, ahead of the buffer. That keeps their original order, and a sliding buffer
  cannot drop them.
- **Taker expiry** is one command of two or three bytes, however many values return.
- **Drained** needs "no other session holds a value without itself waiting". The channel counts such sessions as they change,
  so the test takes constant time.
- **A delivery is a key** in the transaction queues. While it is released to a coordinator, expiry leaves it in place, and a
  plain `ack!` or `nack!` waits.

## What changed on the way

**A predicted put must not wait for room.** The plan refused a proposal when its channel was full. But a worker's transaction can
mention its task channel without putting on it, and parking that transaction would stop the very workers that drain the
channel. Now a proposal reserves room if there is any, and the transaction parks only when its body really puts.

**Parked puts would starve transactions.** A parked put takes room in the same command that frees it, so a transaction that
probes for room never sees any. Putting transactions into the channel's replicated wait queue was the exact fix, but it adds
state that must be withdrawn when a coordinator fails. Instead the channel's leader remembers each probe with the number of takes
after which a parked put would have had its turn. At that point the transaction may reserve up to twice the buffer size. With no
parked puts, probes are answered one per unit of new room, without a timer.

**An unbuffered channel has room for an `alts!` put only while a taker waits.** Giving it size 1, as transactions do, would let
`(alts! [[channel value] timeout])` succeed with nobody taking.

**Waiting for a value reports a drained channel directly.** Two clients that each hold a value and wait on a closed channel are
both woken. If each then had to poll, it would find the other no longer waiting, wait again, and could repeat that forever.

**Copies of a promise are not resent.** The first version kept each session's last 4,096 delivery numbers from promise channels,
and had to cap demand to match. The client already renews its demand after an attach, so that was removed.

## Measurements

One thread, in memory, without Raft, network or disk, on a shared AMD EPYC machine at load averages of 60 to 100; six
repetitions each. A task is three commands: a put of 300 bytes, one unit of demand and an acknowledgement. It takes 348 log bytes.

| State | Leader, per task | Follower, per task |
|---|---|---|
| 5,000 held | 1.1–1.4 µs | 1.0–1.3 µs |
| 5,000 held, 1,000,000 buffered | 1.2–2.0 µs | 1.4–1.6 µs |

Capturing a snapshot copies the buffer's references on the event loop: 79 ms for a million values, in a single measurement.
Copying into a typed array to save the second copy took 111 ms, probably because the store check touches every element, and was
reverted. A buffer of immutable chunks would remove the pause; it has not been built.
