# Repeatable runs, and aborts inside the JDK

## Random numbers and time

A body that finds a key runs again. Each run drew new random numbers, so a 10% branch that found a key committed 0.9%
of the time, 35 random picks "used more than 2048 keys", and a name from `random-uuid` changed with every run.

| Option | Verdict |
|---|---|
| Seed from the session and the sequence number | No bytes, but a transaction that finds a delivery is submitted again under a new number, and the shard would have to pass it on. |
| Seed and the client's clock in every call | Survives failovers. But timestamps that clients append to one atom would no longer rise, leases would depend on each client's skew, and a request that waited would see an old time. |
| Freeze the clock for a call | A wait for a deadline never ends, and elapsed time is always 0. |
| The server asks for a seed when code needs one | The further round trip reorders `swap-async!` calls. |
| **A seed in transactions only; the server records its clock readings and replays them** | Chosen. |

A lone `swap!` carries nothing. Its seed is its session's nonce plus its sequence number, which every leader can derive.
A transaction carries 128 bits. A further submission embeds the first payload and the
readings; encoding the body again had lost the bindings of `dosync-async`, and saw later changes of captured arrays.
A forwarded call is a new payload. Once a busy key that calls discovered was no longer predicted, a branch of probability 1/2 was taken 164 times in 600,
and the first fix kept such a call at its origin. That missed a call whose first run was on another shard and was aborted there, and it took
the call away from the pool of its busy keys. The second fix sent the seed and the readings in `Forward` and returned them in `Declined`.
That message can be lost, the origin can refuse a later proposal without any `Declined`, and a client resubmits after `ChannelFull`,
`ShardUnreachable` or a request for a class. Each of these drew new values.

Now the values travel with whatever lets the call run again, and the sandbox's weak map is gone:

| The call can run again after | The values are in |
|---|---|
| A new proposal, after which the origin may refuse | `Propose` |
| An abort | The decision, which is logged and delivered exactly once |
| A resubmission | `RejectedAfterRun`, and then the new request. Other requests pay one presence byte |
| A failover | Nothing. The seed is derived again, and the readings are new |


`java.util.Random` has 48 bits of state, so ids from it would collide after about 2^24 calls. UUIDs come from SHA-256
of the seed and a counter, and other numbers from 64 bits of state. `gensym` takes 63 bits for the same reason.

Identity hashes come from a second stream, and a weak map keeps them for the life of the object. A map per run would
be cheaper, but a constant collection caches its hash across runs, and equal collections would then differ.

Afterwards the 10% branch committed 301 and 322 times in 3,000, and a transaction took 7.2 ms with `random-uuid` inside
against 6.9 ms with it outside (medians of 51, on a machine with a load average above 50).

## A call that reaches no step

`hashCode` of `ArrayList`s that share their elements 60 levels deep never reaches a step. The loop stalled, another
server took over, the client resent the call, and so on.

| Option | Verdict |
|---|---|
| A guard for each such method | The list is open: `equals`, `toString`, any hash table, regular expressions that read no character. |
| `Thread.stop` | Removed in JDK 20, and it can land outside the run. |
| Halt the server, and quarantine the call | The stalled loop cannot tell anyone which call it is. |
| Instrument the JDK at the start | Slows the server's own collections for a rare event. |
| **Retransform the JDK classes on the stalled stack** | Chosen. The call fails as any other, so its result is logged and a resend does not run it. |

The first version instrumented every JDK class on top of the stack, and tried again every 5 ms. It instrumented `String`,
and then hit the linking of a lambda in the code that reported the first abort. Now it prefers the recursive classes,
skips a stack that is linking, and leaves 50 ms of CPU time between attempts.

It also loaded the agent on demand. On an overloaded machine the first abort then took 1.1 to 4.0 s, and once it
outlasted the leadership, so that a second server ran the call. Servers now load the agent when they start.
