# After a keyword's revocation, `held?` in a transaction answered wrongly

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** A client paused while it held `:rebuild`, and got it again. On an executor, `held?` was false for the new holder, so `consume` acknowledged a task with no effect.
The revoked holder's second transaction committed with the new delivery.

**Cause.** The check guessed the oldest delivery, the revoked one, and the value counted as ambiguous only after that refusal. An unpredicted check used the delivery that was claimed
for its `ack!`, and that claim never tested for ambiguity.

**Fix.** A check throws if its guess is a revoked shared object and an equal one is held. The claim for an `ack!` that the run also checked makes the tests of a check.

**Rejected, not built.** Forgetting the revoked delivery at that refusal. A prediction ignores the exception, so a plain `ack!` would then never be refused.

**Test.** `unidentified-check-throws-while-a-revoked-keyword-has-an-equal-delivery` failed without the fix, predicted and not.

**Regression.** Only a batch's first claim made those tests. Once its revoked delivery was forgotten, a batch had a spare occurrence, which claimed another taker's redelivery.
Each guess for a checked batch now makes them. `batch-with-a-revoked-keyword-does-not-use-the-redelivery-of-another-taker` failed without that.

**Open.** Such a batch now throws, and so does not finish its held deliveries either. Answering false would let `consume` drop the tasks of a batch that handlers passed on.
`batchWithARevokedKeywordFinishesItsHeldDelivery` is expected to fail.
