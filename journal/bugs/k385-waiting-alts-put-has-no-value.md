# Open: a poll misses a waiting `alts!` put, and a later put overtakes it

**Replaced.** An unbuffered channel refuses a put in `alts!`. With a buffer, the put now [keeps its position](../positions-of-reservations.md).

Found by a model that wrote none of the code, comparing programs with core.async.

| Program | core.async | Lockstep | Test that is expected to fail |
|---|---|---|---|
| A buffer of 1 holds 0, an `alts!` put of 1 waits, and two `poll!`s follow | 0, 1 | 0, nil | `ChannelOrderTest.pollAfterATakeFindsAWaitingAltsPut` |
| An unbuffered `alts!` put of 1 waits, then a `put!` of 2, and two takes follow | 1, 2 | 2, 1 | `ChannelOrderTest.laterPutFollowsAWaitingAltsPut` |

**Cause.** The shard has only the clause's request for room. The client learns of the room, checks that no other clause has won, and then sends the value.
No value is lost, and the `alts!` has not returned when it is passed, so the puts of one producer stay in order.

**Why it is open.** The shard cannot deliver the value by itself, because a local clause may have won. It would have to hold every poll and later put of the channel until the reservation ends.
That allows one `alts!` put for each round trip, and lets one frozen client stall the channel until it counts as failed. It was not built.
