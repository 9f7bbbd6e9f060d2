# A guessed put waited for a full channel

**Found by** a model that wrote none of the code, testing transactions, and another testing clients.

**Symptom.** A transaction that put nothing failed at its timeout "because channel alerts was full".

**Cause.** A run that misses a key continues on a substitute value. That run reached a put, and the coordinator parked the transaction for the channel.

**Fix.** It parks only after a run that missed no key and no channel. Otherwise the attempt gets the missed names and runs again.

**Test.** `WrongPredictionTest.guessedPutDoesNotWaitForFullChannel` fails without the fix.

**Cost.** A transaction that does put acquires all its keys once before it parks.
