# Resource exhaustion and limits per client

## Problem

A full disk failed a WAL write and a full heap threw `OutOfMemoryError`; either stopped the server. Replicas hold the
same data, so all three would stop together. Nothing but a well-behaved client's windows bounded the queues between
loops, and a client's pipelined calls ran back to back while every other connection waited.

The runs below used three servers on a shared 32-core machine at a load average near 55. They show behaviour, not speed.
Options without numbers were rejected by reasoning and not built.

## Whose shortage counts

| Option | Verdict |
|---|---|
| Only the leader's | A follower with a smaller disk is driven into a failed write. |
| Only if no majority is left without the short nodes | Better availability, but the short follower keeps receiving data and stops. Starving it of entries instead loses redundancy silently. |
| Any live replica of the shard | Chosen. Stopping the short server gives the other trade-off, and the runbook says so. |
| The whole cluster | Refuses shards that have room. |

The shortage travels in the heartbeat reply. The control loop turns it into a map by shard, which is normally empty, so
a request pays one volatile read. The coordinator of a transaction checks every shard that it writes to.

## What counts as adding data

The operation type is not enough: a deletion and a `swap!` are both transactions. The leader compares sizes after it
has run the function. Workers acknowledge inside a transaction that also updates state, so a strict rule would stop the
backlog from draining; each acknowledgement therefore allows 256 bytes. Puts get no allowance, or a pipeline could grow
for ever. A write of the same size costs no heap but does cost WAL.

## Disk

Refusing at a threshold and compacting afterwards would flap on any disk smaller than the WAL's budget, so the budget
shrinks first, to a third of the room. Two details were needed for recovery: up to 8 freed segments were kept for reuse,
and deletions add too little log to make a snapshot due, so they freed nothing. A short node now rewrites its changed
snapshots in turn.

With a quota of 900 MiB on one node, default settings and 32 writers of 200 kB values, refusals began after about 800
objects. The directory peaked at 430 MiB, and the WAL shrank from 158 MiB (on the other nodes) to 6 MiB. Writes resumed
4.4 s after the last deletion.

## Heap

| Option | Verdict |
|---|---|
| Heap in use after a collection | G1 lets garbage fill most of the heap under ordinary load, which would refuse writes falsely. After deletions an idle server does not collect, so it would not recover. |
| The same, confirmed by a forced collection | A full pause exceeds the failure timeout. |
| Accounting: encoded bytes plus a constant per entry | Chosen. Deterministic, and falls as soon as data is deleted. It does not see leaks. |

A value just over half a G1 region takes a whole region, so the default limit is 40% of the heap.

Wrong guess: that the state and 64 MiB were all that mattered. That passed with one writer and 8 shards. With 64 writers
of 530 kB values on 64 shards, a server with a 384 MiB heap ran out of memory before it reported any shortage. The
estimate now includes cached log entries and unsynced WAL buffers, the base is 128 MiB, and leaders stop caching
entries for slow followers at 75% of the limit. The first two changes were made together, and the same load then passed
three times of three. Reading the restart path showed another fault: WAL replay kept up to 64 entries per shard whatever
their size.

Second wrong guess: that three passes settled it. The fourth run stopped a leader inside an append, just before it logged
the shortage. The limit acts about 150 ms late, and a burst can write more than the remaining heap in that time. Inputs
now wait once the WAL has grown, within one tick, by a sixteenth of the heap that remains. With gigabytes left that is
never reached.

Still open: requests in flight are bounded per connection, not per server. Many
clients that send large values at once can still exhaust a small heap.

## Clients

- **Input.** One atomic counter per connection would be written by every loop for every message. Each loop instead
  publishes its own count, and the reading loop sums them only after 4 MiB more have arrived. Decoding stops in the
  middle of a frame, because one frame can hold millions of messages.
- **Fairness.** A bound on bytes does not help against slow calls: 16,384 calls of 400 ms fit in it. Each client gets
  2 ms of a loop at a time, for one clock read per message. Requests that had waited for their bundle bypassed that,
  1,024 at a time, so the leader's task queue yields too.
- **Output.** Disconnecting at 256 MiB lets a few dozen pipelined reads of 4 MiB end a connection, and the client repeats them.
  Reads now wait before their value is copied, and other messages wait unencoded. 150 such reads complete on a 256 MiB
  heap.
- **Bundles.** A quota per session was rejected: a client that pipelines more bundles than its quota would evict its own
  before they load, and repeat. The bound stays per shard.

The cost of these checks per request has not been measured; the machine was too noisy.

## A fragmented heap

The small-heap test failed again, in three of four runs, once leaders became faster. The first guess was that followers, which
now apply entries in batches, reported their size late. That was true and was fixed, but the test still failed. Both stack traces
were in the doubling of the WAL's write buffer. G1 does not move values of over half a region, so a heap that is half full of them
probably has no contiguous space for an array of several MiB. The buffer is now a list of 256 KiB chunks, and six runs of six passed.
