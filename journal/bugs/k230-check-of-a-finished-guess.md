# `held?` missed a held task

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing the clients and the core.async connector.
Handlers of equal keywords checked `held?` on a thread pool. 11 of 5,000 got false, skipped their work, and were acknowledged.

**Cause.** An unidentified check guesses the oldest equal delivery, whose own handler could end during the round trip.

**Fix.** `HeldDeliveries.isHeld` guesses again. Claiming the guess was rejected: its owner can still acknowledge it, and a claim marks it for an exchange of outcomes.

**Test.** `identity_test.clj`: `unidentified-check-survives-the-end-of-other-handlers`. Without the fix 13 of its 10,000 checks were false.

**Cost.** One more round trip for such a check.
