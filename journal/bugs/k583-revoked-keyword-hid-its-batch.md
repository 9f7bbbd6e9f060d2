# One revoked keyword made `held?` false for the rest of its batch

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing clients with pauses.

**Symptom.** A thread took `:tick`, was paused, and took three more. Its fenced transaction on all four had no effect, and three stayed held.

**Cause.** A check skipped only the deliveries that the run had acknowledged, so each found the same revoked one.

**Fix.** A check that finds a delivery which has already answered false continues with the next equal one of the transaction. The last delivery answers all further checks, and a taken object matches only its own.

A repeated check of one value looks like the check of the next. So a run that has found a held delivery in this way, and has made more checks than it has deliveries, throws `:lockstep/delivery-revoked`.
The client then knows of the revocation, and a repetition gets the held deliveries first.

| Rejected, not built | Why |
|---|---|
| Continue with the next delivery, without counting checks | With two checks for each value, the first could skip an effect and the second acknowledge a held delivery |
| Prefer held deliveries for every check | A revoked holder's only check would pass if the transaction had claimed a second delivery |

**Tests.** `check_test.clj`: `revoked-keyword-hides-no-other-delivery-of-its-batch` and `repeated-checks-of-a-batch-with-a-revoked-keyword-are-refused-once` failed without the fix.

**Cost.** That one refusal.
