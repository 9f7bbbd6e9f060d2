# A second force applied an old write again

**Replaced.** [`force` is final](../final-force.md), and no clock chooses a history.

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** After two runs of `force`, with no disk lost or rolled back, a ref returned to an earlier value and the total of
all refs was wrong.

**Cause.** The fix of k132 records the claims that a `force` drops, so that a later one can complete their transactions. The
origin of a forwarded transaction with a put keeps a claim without keys after it has applied the decision, to bind the
request. That claim was recorded too. The second `force` replayed the decision, and another dropped claim supplied the hash
of the key.

**Fix.** A claim without a footprint is not recorded. The same claim passes the check for a replay that only puts, in a
`force` or a restore, but it has no reservation, so nothing is put twice.

**Test.** `RecoveredTransactionTest.secondForceDoesNotRepeatTheWriteOfAForwardedTransaction` failed without the fix. The two
cases for the put also pass without it.
