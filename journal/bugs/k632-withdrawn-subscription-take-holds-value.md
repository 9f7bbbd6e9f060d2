# A subscription's take that had returned took a later value

Found by a model, as tester, which held one client's messages. `take(Duration)` returned null, the client then held a value that was put later,
and another client's `poll!` returned nil.

**Cause.** `TakeDistribution` leaves out a partition that has not answered a cancellation for 250 ms, so that takes can move to the others.
`SubscriptionReader` used the same count to end cancelled takes, whose demand was still on the shard.

**Fix.** A cancelled take ends when its partition has answered, as on a channel. It does not wait for the stalled demand of an earlier take
that has got its value from another partition. Otherwise one lost partition would block every later timeout.

**Cost.** A timeout or an interrupt of a take whose demand is on an unreachable partition waits for that partition, and so does the end of a consumer.

**Test.** `SubscriptionTakeTest`. Its two cases of a cancelled take failed before.
