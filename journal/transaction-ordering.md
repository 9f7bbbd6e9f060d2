# Ordering transactions across shards

**Replaced.** Locks replaced the timestamp order, the fast path and `Sequence`; see [hot keys](hot-keys.md). [Sequencing](sequencing.md) then replaced the locks.

## Problem

A `dosync` must be strictly serializable across shards, wait its turn instead of retrying, and leave other keys alone when
a shard loses its majority. The dispatch job runs 30,000 of them a second on about three shards each, with skewed keys, so
log bytes and the time that a key is held both matter.

## Decision

Timestamp ordering in the manner of Skeen's multicast, with one queue per busy key, a fast path when a transaction is alone,
and execution on the coordinator only. `docs/state-machine.md` has the steps. The rest of this entry covers the choices made
while building it. Unless a figure is given, they rest on reasoning, and the alternative was not built.

### Calls stay out of the log

The first plan logged the call in `Begin`, so that a new leader could finish an attempt. A call carries the captured task,
about 300 bytes, which no follower ever runs, and each queued call would have to pin its bundle in replicated state.

Instead a new leader cancels every attempt that it inherits, and the request stays pending until the client's resend supplies
the call. The client has to reattach and resend anyway to get its reply. The cost is that a failover restarts attempts in
flight (three commits instead of about two), and that a transaction whose client died in the failover never runs, which is
one of the outcomes that "unknown" allows. Participants still never depend on a client.

The same state, "admitted, operation in the leader's memory", then served parked transactions, and watches and
acknowledgements that wait for a released key. None of those needs a replicated queue.

### One number dates every report

A report must not count if it belongs to another attempt, predates `Sequence`, predates `Extend`, or answers a query that
overtook `Propose`. The plan had a flag for each case. Now attempt ids are never reused, and a report carries the number of
link commands that the participant had applied. The coordinator ignores a report below the count at its last command for that
attempt. That covers all the cases, and the same number is the link's acknowledgement, so an uncontended transaction costs
three messages per participant.

### A sender in doubt repeats one command

Resending a whole outbox on a timeout or a new leader floods a slow receiver with duplicates. The sender repeats only its last
command. The receiver answers a duplicate with an acknowledgement and a gap with the position to resend from. Real loss costs
one more round trip.

### A write to one stuck key stays in its queue

Parking it would poll, and would reorder a session's pipelined swaps. In the queue it delays nobody who is not already waiting
for that key. Transactions on several keys park.

### Things that the first design missed

- **A deposed leader can receive a valid command that contradicts its state.** It has withdrawn an attempt in an entry that
  will never commit; its successor released the attempt; the coordinator's `Apply` arrives by a stale route. Treating that as a
  violated invariant would stop a healthy node. The leader checks a link command against its state first and drops it.
- **A watch is a read.** A cross-shard transaction creates a ref and returns, the client adds a watch, and `Apply` has not
  arrived: `not-found`. Watches now wait for a released key as reads do.
- **A release can be lost.** If the entry with a range release is lost in a failover while a parked put holds the prefix back,
  the shard's count of retained results stays above the client's, and admission can stall. The client repeats its releases
  after each attach.

## Measurements

One thread ran leaders and followers in memory with a stub evaluator: no Raft, network or disk, and no encoding of messages.
Values were 200 bytes, over 31,250 objects. The machine (AMD EPYC, 32 cores, JDK 17) was shared, at load averages of 40 to 100,
so the times are upper bounds; the byte counts do not depend on load. Ranges cover at least three repetitions.

| Work | Log bytes, all shards | Leaders | One follower per shard |
|---|---|---|---|
| Swap | 223 | 1.6–4.0 µs | 0.7–1.8 µs |
| Three keys on random shards out of 64, all written | 1,221 | 17–25 µs | 8–10 µs |
| Hub key and one other, both written, 4,096 in the hub's queue | 730 | 18–19 µs | 5–6 µs |

A profile of the swap put a third of the samples on the first access to the object's record, a cache miss, and about another
third on first accesses to the benchmark's own prebuilt requests. An object with a 14-byte name and a 200-byte value took 259
bytes of heap. A remote write is logged twice, in `Execute` and in `Apply`; that is most of the 1,221 bytes beyond the values.

## Checks

`RandomizedShardTest` passed 12,000 seeds. To see whether the tests can fail, these bugs were planted one at a time:

| Planted bug | Failing seeds of 300 | Failing scripted tests |
|---|---|---|
| `Sequence` does not raise the clock | 225 | 0 |
| A read ignores a released key | 66 | 2 |
| A report from before the last command is accepted | 1 | 1 |
| Early values are kept after `Sequence` | 4 | 1 |
| A released delivery returns when its taker expires | 1 | 2 |
| That delivery does not return when its transaction is cancelled | 1 | 2 |
| Deliveries are not sent again after an attach | 0 | 3 |
| A snapshot loses a delivery's lock | 83 | 1 |

Neither kind of test is enough alone.

## Not tried

A contended coordinator always takes the slow path, even when every participant is idle. If `Propose` carried a timestamp that
participants could adopt, and all did, `Sequence` would change nothing and could be skipped. That needs the coordinator's clock
to be ahead of the others, for example by seeding clocks from real time as a hint.
