# A transaction that skipped eight finished values threw `:lockstep/delivery-revoked`

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** Each transaction finished the first value of a batch that was still held. The ninth threw, and so did every retry.

**Cause.** A run guesses that an unmatched value is held, so this body stopped there. Each finished value cost one of eight submissions.

**Fix.** From the eighth of now 16 submissions on, such a check adds placeholders for the finished objects within 256 positions of it.
Adding them earlier was rejected: an `ack!` of a finished object must still be able to select an equal delivery.

**Test.** `transaction-can-check-many-finished-values` failed without the fix.
