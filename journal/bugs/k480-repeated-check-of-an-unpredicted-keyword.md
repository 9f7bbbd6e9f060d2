# Repeated `held?` and `ack!` of an unpredicted keyword

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** the models that fixed the check after an acknowledgement.

**Symptom.** It needs a keyword that `ls/dosync` cannot predict, such as a parameter of a function that the body calls.
A loop that acknowledged it while `held?` was true exceeded a sandbox limit. A bounded repetition acknowledged the equal delivery of another taker of the same client.

**Cause.** The first run has no delivery and answers true to every check, to find the values that the body uses. The client then claimed one delivery for each reported acknowledgement.

**Fix.** The first run answers false after more than 2,048 unmatched acknowledgements, and does not count its puts. For a value that the run has also checked,
the client stops claiming once it has all of the caller's own deliveries. The next run reports any acknowledgement that did not depend on a check.
A delivery that leaves a `go` block's list of the latest 16 is marked, so a larger batch still counts as that block's.
A caller with no delivery of its own still gets the oldest equal ones, as it does outside a transaction.

**Rejected, not built.** Answering false after the first unmatched acknowledgement finds one delivery for each submission, so a batch would exceed the limit of eight.

**Cost.** Such a loop runs its body 2,049 times without effect, and takes three submissions. A caller that took or handles some equal keywords and was passed others
now sees `held?` false for the others, as it already did for a predicted keyword. That batch makes the same calls as the repeated check.
See `k560-mixed-batch-of-keywords.md` and `k561-sibling-go-blocks-share-deliveries.md` for the regressions of this fix.

**Tests.** `OpenDeliveryIssuesTest.transactionCanAcknowledgeAKeywordWhileItIsHeld`, `repeatedCheckOfAKeywordIgnoresAnotherTaker` and
`loop-of-checks-finishes-only-the-callers-deliveries` failed without the fix. `batch-of-unpredicted-keywords-is-finished` covers the batches that must keep working.
