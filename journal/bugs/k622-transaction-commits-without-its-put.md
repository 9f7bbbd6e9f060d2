# A transaction committed without its put on a closed channel

**Found by** a model, as a tester that built a service from the manual.

**Symptom.** After `a/onto-chan!!` had closed the channel, the HTTP recipe confirmed 10 of 10 orders that no channel had. The move of a dead letter in the retry recipe lost its value in the same way.

**Cause.** `lsa/put!` returned false inside the transaction, which then committed its other effects. No example checked that result.

**Fix.** `PutEffects.put` throws `:lockstep/not-found`, as for an absent channel, with a message that says "is closed". Only the leader runs functions, so this needs no new version.
A new error type was rejected: a client of 0.4.0 could not decode it, and an absent channel already counts as a closed one everywhere else.
The move of a dead letter still returns false, which the clients of both releases turn into an error.

**Cost.** A transaction that tested for false must catch the exception in its body instead.

**Test.** `transaction_test.clj`: `transaction-that-puts-on-a-closed-channel-commits-nothing`. Seen to fail without the fix. `put-is-part-of-the-transaction` asserted the false, and now asserts the error.
