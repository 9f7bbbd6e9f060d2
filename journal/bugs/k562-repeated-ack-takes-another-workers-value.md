# Repeated `ack!`s of one object finished other workers' equal values

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing acknowledgements.

**Symptom.** Three threads each took five equal strings. A future of each acknowledged the first of them five times in one transaction. In 135 of 628 trials a worker got a false `:lockstep/delivery-revoked`.

**Cause.** The further acknowledgements guessed the oldest equal delivery, which could be the very object that another worker then acknowledged.

**Fix.** They prefer the deliveries of the thread that took the object. An object that a `go` block or a callback took has no known taker, so its repetitions still guess, by rule 3 of the manual.

**Test.** `repeated-acknowledgement-of-an-object-prefers-the-deliveries-of-its-taker` failed without the fix.
