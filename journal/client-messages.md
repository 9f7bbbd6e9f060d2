# Packets, runs and delivery windows

## The problem

In a profile of the saturated dispatch job (3 servers of 4 cores, JDK 17), sessions, channels and client messages took 17.6% of the servers' CPU time, and 34% of the loop of the
channel's leader. No method had more than 1%. Most of it was cache misses on objects that were created in one cycle and used in a later one: replies that were encoded after their commit,
messages that waited decoded in a client's backlog, retained results at their release, and held deliveries at their acknowledgement.
A consumer's refill was also a logged request, so [handlers were empty beside a backlog](where-the-time-goes.md).

## Decisions

The figures are shares of single CPU profiles of 6 to 8 s on a busy machine, where identical runs differed by up to 50% in rate. Other changes landed between the profiles.
They show where time went, and are no measurement of throughput.

| Change | Before | After | Profile |
|---|---|---|---|
| **A consumer has a window** on the shard, and the end of a delivery is demand for the next | Limit of 4.8 client messages per task | 3.65, all of them puts, reads and calls | Counts in `simulate contention`, whose driver used to take once per task |
| **A client's frame has one packet per shard.** The gateway does not decode it, and it waits at the leader as bytes | Gateway's input 1.5% | 0.3% | Servers, dispatch |
| **Small outputs are encoded at once**, and all of one commit for one client share an envelope | Sending 1.4% | 0.5%, plus 0.3% for the encoding | Servers, dispatch; at that time only consecutive outputs shared an envelope |
| **A successor is encoded as its payload alone** (`RequestRun`) | Decoding 9.9% | 4.6% | Leader's loop, hot counter |
| **A reply omits the previous one's receipt and session** (`ReplyRun`) | Replying 9.1% | 5.4% | The same |
| **A taker has no list of deliveries to update**, only ids that it compacts in bulk | 0.5% | Below 0.13% | Servers, dispatch |
| Held deliveries are in a ring, not a hash table | 0.85% | 1.0%: **no gain** | The same. The miss is on the delivery itself |
| A result's size is stored beside it | Release 3.6% | Not measured | Leader's loop, hot counter |
| The client's unanswered requests and reads are in rings; a transaction visits only the sessions with puts or takes | 2 to 4%; 1% | Not measured | Workers, dispatch |
| Requests are classified by virtual methods, since JDK 17 caches one interface per class | | Not measured | |
| The clock is read after every 8th put | 4.7% for puts and acknowledgements | Not measured | Leader's loop, one channel |

## Windows

We compared two designs on paper. In one, an acknowledgement adds one unit to the session's demand. The client must then predict each renewal to keep its takes and the shard's demand equal,
but it cannot: the value can arrive before the reply to the transaction, which another shard sends. A window has an absolute size, so its request is idempotent, and the client counts nothing.

A handler that acknowledges in a transaction and runs on gets its next value early. That is the purpose, but a slow one would keep the value from other workers.
So the consumer shrinks its window and gives such a value back with `ReturnUnseen`, which keeps the position and the delivery count.

## Not built

| Idea | Why not |
|---|---|
| One request for a run of puts | Each put can park, time out or be abandoned by itself. `RequestRun` saves the same bytes and objects, and keeps a sequence number for each |
| One command for a run of puts or swaps | Encoding the command is 4 to 5% of the leader's loop, and the value is a part of that. Not measured on followers |
| Logging a release only every few requests | It would remove 0.9 of the 8.9 commands per task, but the cost of a release is per result, and results would live longer |

## Wrong guesses

- We expected the hash chain to cause the misses of an acknowledgement. It is the first touch of the delivery, some 20 ms after its creation. Only prefetching for a batch can hide that.
- We expected the gateways' ticks to matter with many clients. With 200 clients at 8,000 tasks/s they took 0.3%, and all forwarding about 2%.
