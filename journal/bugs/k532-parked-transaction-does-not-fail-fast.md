# A transaction that waited for room did not fail fast

**Found by** a model that wrote none of the code, testing histories.

**Symptom.** After one of its shards was lost, it waited 25 s and blamed a channel that was empty by then.

**Cause.** `OriginLeader.tryFailFast` ignored it while `fullChannel` was set, and no probe clears that field during an outage. A stuck key had the same effect.

**Fix.** The tick of `ParkedTransactions` refuses it, and so does a report of a stuck key. Both first drop the names that no run needed.

**Rejected.** A refusal at the moment of parking would count names that are only predicted, and so refuse a transaction that needs only healthy shards.

**Tests.** `FailFastTest.refusesATransactionThatWasWaitingForRoom` and `refusesATransactionThatWasWaitingForRoomIfItsKeyIsStuck` failed without the fix.

**Cost.** A `dosync` whose caller waits is [refused for a redirect](k344-default-shard-in-a-partition.md) in the same way, so it loses its rank among the channel's waiters when it needs a lost shard.
