# Parked transactions blocked other clients

**Found by** a model that wrote none of the code, testing recorded histories.

**Symptom.** While 100 transfers on refs of 100 KiB waited for a lost shard or a full channel, another client's transfer on healthy shards timed out.

**Cause.** A transaction kept its charge for exchanged values while it was parked, when it holds none.

**Fix.** A parked or stuck transaction releases the charge, and waits for the pool before its next attempt.

**Test.** `LeaderMemoryTest.parkedTransactionsLeaveThePoolToOtherClients` fails without the fix.

**Cost.** None.
