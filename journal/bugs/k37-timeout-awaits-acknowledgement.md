# A value was both committed and a dead letter

Found by a model that wrote none of the code, testing the tests and the state of deliveries.
A handler's timeout fired while its transaction with `ack!` was in flight. The transaction committed, and the value also reached a local dead-letter channel.

**Cause.** The timeout ignored claims, and the timeout, the claims and the settlement had no common lock.

**Fix.** `HeldDeliveries` decides all three under its monitor. A timeout refuses new claims at once. The verdict on any attempt waits until the earlier claims have ended,
and a claim lasts until its outcome is known.

**Test.** `attempt_test.clj`: `timeout-awaits-the-acknowledgement-in-flight`. Seen to fail without the fix.

**Cost.** The value of such a handler is given back only after its transaction has ended. Its slot is free meanwhile.
