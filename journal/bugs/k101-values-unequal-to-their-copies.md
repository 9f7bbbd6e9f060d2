# A held task with a byte array failed its own fence

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing clients.
Inside a transaction, `held?` in a helper was false, so the handler skipped its effect and the task was acknowledged.

**Cause.** The client looked up the copy that the server reported by `=`, which fails for arrays and NaN.

**Fix.** Delivered objects are [marked in the call](k31-acknowledgement-by-identity.md). Those that a Var reaches are compared by their encodings too.

**Test.** `identity_test.clj`: `acknowledgement-finishes-the-object-at-any-depth`. Seen to fail without the fix.

**Cost.** None.
