# Concurrent acknowledgements of equal keywords selected one delivery

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** A `go` block took five `:tick`s and called `ack-async!` on each. Four failed as revoked, and stayed held. Behind `held?`, five transactions had one effect.

**Cause.** For a `go` block, a callback or a handler, the client selected the caller's latest unsettled delivery, also if another call had claimed it. Only a thread's takes preferred unclaimed ones.

**Fix.** A claimed delivery is selected only if the caller has no unclaimed one, if it is revoked, or if its claim has an unknown outcome, which the caller may be repeating.

**Tests.** The two `concurrent-acknowledgements` tests of `batch_test.clj` failed without the fix.

**Regression.** Parallel checks of one task selected an inherited delivery of a sibling, which acknowledged it meanwhile. The fix of `k569-acknowledgement-makes-a-guessed-check-false.md`
covers that: `parallel-check-survives-the-acknowledgement-of-an-inherited-delivery` failed without it.
