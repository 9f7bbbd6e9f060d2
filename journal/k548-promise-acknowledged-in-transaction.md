# Open: ack! of a promise channel's value throws in a transaction

Found by a model that wrote none of the code, testing clients. Inside `ls/dosync` it throws `delivery-revoked`, and outside it does nothing. 0.2.0 has the bug too.

**Cause.** A client holds no delivery of such a value, so `TransactionClaims` finds none to claim. The shard would accept an id with `PROMISE_ATTEMPT`.

**Test.** `OpenDeliveryIssuesTest.transactionCanAcknowledgeAPromisedValue` is expected to fail.
