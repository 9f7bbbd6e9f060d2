# A transaction put on a full channel because it held one of its values

**Found by** the model that fixed [requeues](k80-requeue-in-helper.md), from reading the code.

**Symptom.** `(dosync (when (held? tasks task) (put! tasks other)))` overfilled the buffer without limit.

**Cause.** A transaction that acknowledges a value may put on that channel without room. The shard grants that before the body runs, from the deliveries that it *may* acknowledge.

**Fix.** The grant says that it rests on a delivery (`OPEN_FOR_REQUEUE`). If the run then puts on that channel and acknowledges none of its values, the coordinator
treats it as a run that found the channel full.

**Test.** `TransactionTurnTest.deliveryThatIsNotAcknowledgedGivesNoRoom` and `check-of-a-held-value-gives-no-room` in `queue_test.clj` failed without the fix.

**Cost.** Such a transaction now waits for room. If its worker is the only taker, it times out, as the manual says.
