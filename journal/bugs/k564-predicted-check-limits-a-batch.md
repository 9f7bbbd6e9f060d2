# A predicted `held?` made the rest of a batch not held

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** Handlers passed five equal keywords to one transaction, which checked the first and then finished each that was held. One effect committed, and `consume` acknowledged all five.
With 20 takes of the calling thread, the transaction threw `:lockstep/delivery-revoked`.

**Cause.** The prediction claimed one delivery. A check after its acknowledgement could not claim the delivery of a handler, and claimed only one for each of at most eight submissions.

**Failed attempts.** Letting every caller that only guesses claim the deliveries of handlers made a second check and `ack!` of one task finish another handler's
(`check-after-an-acknowledgement-ignores-the-keywords-of-handlers`). Requiring one sequence element for each delivery lost the tasks of a batch in a map
(`predicted-check-does-not-limit-a-batch-of-handlers-in-a-map`). The two programs make the same calls, so any rule is wrong for some.

**Fix.** Such a caller can claim those of handlers if it captures the object in a sequence, or a run reports several further checks.
For other callers, a check can claim any taker's delivery while the body's sequences have more occurrences of the object than it has claims. The client claims one delivery for each reported check.
A loop reports one check for each run, so from the eighth of now 16 submissions on, a check claims up to 256.

**Rejected, not built.** Claiming ahead from the first submission takes deliveries that a concurrent batch needs.

**Tests.** `predicted-check-does-not-limit-a-batch` and `loop-of-predicted-checks-finishes-all-deliveries-of-the-caller` failed without the fix.

**Open.** A batch that is in a Var, or of which the body has only the size. See `k560-mixed-batch-of-keywords.md`.
That `held?` is true after the `ack!` is open too. `passedKeywordIsNotHeldAfterItsAcknowledgement` is expected to fail.
