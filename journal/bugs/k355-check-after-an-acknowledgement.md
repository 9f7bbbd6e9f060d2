# `held?` missed a second keyword in a transaction

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing the clients.
After a transaction had acknowledged one of two equal keywords, `held?` of the other was false.

**Cause.** The client claimed one delivery for both, and the run answered from that one.

**Fix.** The run reports such a check, unless the very object identifies its delivery. The client claims a further delivery, but none that is known to belong to another thread or handler.
The reporting run continues with false: with true, a loop that acknowledges while `held?` is true would never end.

**Test.** `identity_test.clj`: `check-after-an-acknowledgement-finds-only-the-callers-other-deliveries`. Seen to fail without the fix.

**Cost.** One more submission for each such check.
