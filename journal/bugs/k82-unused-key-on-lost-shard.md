# An unused, predicted key made a transaction wait for a lost shard

**Found by** a model that wrote none of the code, testing transactions, and another testing clients.

**Symptom.** `(ls/dosync (alter (depots id) inc))` timed out because another depot's shard had no majority.

**Cause.** The client predicts every captured handle, and a transaction parked until all shards of its footprint answered. The client could also send it to the lost shard.

**Fix.** A run now reports the names that it certainly needed: those up to its first miss. In an outage, a transaction that cannot proceed drops all other names and
starts again, and parks only when nothing is left to drop. Guesses on unreachable shards are skipped. A guess can also be a stuck key of a healthy shard, which the
coordinator cannot know, so each drop halves the number of guesses. The client's prediction returns after the outage. The client sends an unsent `dosync` to another shard once its gateway reports the outage.

**Tests.** `WrongPredictionTest` and `RefusalTest.unsentTransactionsLeaveAShardWithAnOutage` fail without the fix. `LeaderMemoryTest` stalled its calls with an
unused key; they now read it.

**Cost.** A transaction that does need the lost shard runs a few times before it parks. A request that was already sent to the lost shard still waits, since it may have taken effect.
