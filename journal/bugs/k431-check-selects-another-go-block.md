# `held?` after `ack!` selected the keyword of another `go` block

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing the clients.
A transaction with two `held?` and `ack!` pairs for one keyword also acknowledged another block's task.

**Cause.** The [further check](k355-check-after-an-acknowledgement.md) guessed among the deliveries with no known holder, and a delivery does not record its `go` block.

**Fix.** If the transaction already has the caller's own delivery of a shared object, a check selects only other deliveries of that handler, thread, block or callback.
An unidentified caller still guesses, as it does outside a transaction: it may have been passed both values.

**Test.** `identity_test.clj`: `check-after-an-acknowledgement-ignores-another-go-block`. Seen to fail without the fix.

**Cost.** For a caller that took one keyword and was passed an equal one, that second check is false. [Unpredicted values](k480-repeated-check-of-an-unpredicted-keyword.md) have their own fix.
