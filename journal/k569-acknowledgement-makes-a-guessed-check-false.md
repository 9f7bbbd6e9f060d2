# An acknowledgement made another caller's guessed check false

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** Java handlers of equal enum constants ran `isHeld` in a transaction on an executor, and then called `Delivery.ackAsync`. About 70 of 2,000 tasks had no effect.

**Cause.** The check guessed the delivery of another handler, which acknowledged it before the transaction ran.

**Fix.** `Delivery`'s ack and nack claim the delivery at once, so that later guesses avoid it, and are sent when the earlier guesses have ended.

**Rejected, not built.** Running the transaction again with another guess. The shard does not know which deliveries are guesses, so the first run would commit.

**Cost.** Such an ack waits for that transaction. It waits for at most half of the client's timeout, since the transaction may wait for room that only the acknowledging thread makes.

**Test.** `acknowledgement-of-a-delivery-waits-for-a-guess-that-has-claimed-it` failed without the fix.

**Open.** A check whose transaction waits for longer than that is still false.
