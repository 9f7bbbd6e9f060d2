# ack! of a promise channel's value threw in a transaction

Found by a model that wrote none of the code, testing clients. Inside `ls/dosync` it threw `delivery-revoked`, and outside it does nothing. 0.2.0 has the bug too.

**Cause.** A client holds no delivery of such a value, so the transaction found none to claim.

**Fix.** If the transaction captures a handle that knows its channel to be a promise channel, the acknowledgement gets a placeholder that the shard accepts.
`held?` stays false. A transaction that builds that handle in its body, or calls `held?` and then acknowledges despite the answer, still throws with no effect.

**Cost.** Such a transaction is submitted twice.

**Test.** `identity_test.clj`: `transaction-can-acknowledge-the-value-of-a-promise-channel`. It failed without the fix.

**Regression.** A handle stayed a promise channel's after its name had become a queue's, so an acknowledged effect could commit twice. Each delivery now sets the kind.
`handle-of-a-deleted-promise-channel-acknowledges-a-later-value-once` failed without that.
