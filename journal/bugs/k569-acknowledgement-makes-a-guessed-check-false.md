# An acknowledgement made another caller's guessed check false

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** Java handlers of equal enum constants ran `isHeld` in a transaction on an executor, and then called `Delivery.ackAsync`. About 70 of 2,000 tasks had no effect.

**Cause.** The check guessed the delivery of another handler, which acknowledged it before the transaction ran.

**First attempt.** `Delivery`'s ack and nack waited for the guesses to end. Overlapping checks of a lease never ended, so a `nack` took 15 s, and `close` dropped a waiting ack.

**Fix.** A run has no effect if it checks a value that identifies no delivery, and the selected one is not held. If another call of the client has settled that one,
the client selects again: another delivery of the caller, or after a guess the oldest equal one. Otherwise it submits a placeholder, for which the check is false.

**Cost.** A false `held?` of a keyword or a copy takes one more submission. A transaction that loses 15 times throws `:lockstep/delivery-revoked`.

**Tests.** `guessed-check-survives-the-acknowledgement-of-another-holder` failed without the fix. `check-is-false-after-the-acknowledgement-of-the-callers-only-delivery` covers the check that must stay false.

**Regression.** After a `nack!`, a waiting transaction selected the redelivery. It now selects only deliveries that the caller had when it began, and guesses any but that redelivery.
Excluding every later delivery from the guess lost a task (`guessed-check-can-use-a-later-delivery-after-the-nack-of-another-holder`).
`waiting-check-does-not-use-the-redelivery-after-a-nack` failed without that.

**Open.** An `ack!` with no check is not repeated, and throws in this race: up to 3 of 4,000 calls. No fix was tried; `guessedAcknowledgementSurvivesThatOfAnotherHolder` is expected to fail.
