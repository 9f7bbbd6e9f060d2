# A requeue waited for room on its own channel

**Replaced in part.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing channels.
With `ack!` in a helper and the channel full, the transaction timed out on every try.

**Cause.** Only a delivery of the channel gives a transaction room. The first submission had none, and waited for room before it reported the acknowledgement.

**Fix.** A run reports such an acknowledgement first. The client does not predict a put on a channel of which it holds values and has claimed none.

**Test.** `identity_test.clj`: `requeue-in-a-helper-needs-no-room`. Seen to fail without the fix.

**Cost.** Such a put is discovered by a run.
