# A withdrawn take reordered its channel

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

Found by two models that wrote none of the code, testing channels and checking histories. With no fault, interrupts in one client caused 114 inversions
in another's 517 values, and a single taker that alternated `take(2 ms)` and `poll()` saw about 200 in 900.

A withdrawn take ended at once. A value under way to it went back later, after its successors had been delivered.

| Option | Outcome |
|---|---|
| The shard delivers nothing to others until a delivery is confirmed | Any take can be interrupted, so each change of taker would cost a round trip, and one slow client would stop the channel. Not built |
| Count every such value as a redelivery | It renames the inversion, and uses up attempts |
| Wait for the shard's answer, and return a value that was under way | Right for a timeout. But a put just after `future-cancel` could go to the cancelled thread |
| The same, but an interrupted take first asks the shard to undo the delivery, which succeeds if it is the channel's last | Chosen |

A take that cannot wait or return a value remains: a cancelled future, whose caller rarely looks at the result of `cancel`; a closed client; and a shard that is
silent for 2 s. If its value was overtaken, it can be neither consumed nor put back in order, so the take counts as a taker that failed. A poll waits for the
withdrawals of its own client, so that it is not the one that overtakes.

The first version let any waiting take inherit such a value. A recorded history with a stall of 6 s showed the flaw: a take that started after a later value had been delivered elsewhere got the
earlier one as a first delivery. Now only a take that is known to precede the match inherits, and new takes wait for an abandoned one. Seed 806 of the simulator found that a take which was
abandoned behind an undo kept its value.

Two tests of `lockstep.async.order-test` failed without the fix. `TakersTest` and `ChannelTest.undoesOnlyTheLastDeliveries` cover each case
deterministically, and the simulator withdraws takes in every mode.

A timeout or an interrupt now takes one more round trip, or up to 2 s once per outage. Each held delivery takes 8 more bytes.

[A withdrawal now waits without a limit, and a cancellation waits too](k187-late-withdrawals.md).
