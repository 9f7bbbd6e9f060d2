# A captured, unused ref or delivery made a transaction wait for a lost shard

**Found by** a model that wrote none of the code, testing recorded histories and outages.

**Cause.** A `dosync` with one predicted key waited in the queue of that stuck key, as a swap does. And deliveries were never [dropped](k82-unused-key-on-lost-shard.md).

**Fix.** The request says whether its keys are predicted. A delivery of an unreachable shard is dropped too; a run that uses it is discarded, and the transaction then waits for that shard.

**Tests.** `UnrelatedOutageTest.transactionWaitsForItsOnlyPredictedKeyOnlyIfItUsesIt` and `unusedDeliveryOfTheLostShardDelaysNothing` failed without the fix.

**Cost.** One byte per call. A transaction that does use such a key or delivery runs a few times before it parks or fails fast.
