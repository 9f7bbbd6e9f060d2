# A `force` that lost nothing ended sessions

**Found by** a model that wrote none of the code, testing the fixes of storage and recovery.

**Symptom.** A live worker's held tasks went to a second worker.

**Cause.** A restart of a link loses the results of forwarded transactions, and the only way to report an unknown outcome was to end the session. Since shards that
continue without absent voters also restart their links, this happened where the manual promises that sessions stay.

**Fix.** Only that request ends, with the new result `OutcomeLost`, which the client reports as an unknown outcome.

**Tests.** `RecoveredTransactionTest.restartOfLinkEndsOnlyTheForwardedRequestOfASession` fails without the fix. `ForcedEpochTest` now requires an answer to every request.

**Cost.** None.
