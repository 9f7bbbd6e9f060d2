# A `go` block acknowledged the keywords of its sibling

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, reviewing the fix of the repeated `held?`.

**Symptom.** A block takes a keyword and starts two others. One holds 100 equal keywords. The other takes one, and in a transaction acknowledges it while `held?` is true. It finished 85.

**Cause.** A delivery that left a block's list of the latest 16 was identified by a token, which all descendants of the first block inherited.

**Fix.** The binding of a block has a persistent set of those deliveries (`TakenDeliveries`). Settled ones are removed when the set has doubled.

**Test.** `loop-of-checks-ignores-the-batch-of-a-sibling-go-block` failed without the fix.
