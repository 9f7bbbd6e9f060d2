# After `force` on 1,024 shards, no cross-shard transaction succeeded

**Found by** a model that wrote none of the code, testing operations.

**Cause.** Each forced shard announced its epoch on all 1,023 links at every tick, and repeated each link's last command: a million messages a round, which
the servers never finished. A transaction waits until its links have restarted.

**Fix.** A restarted link with nothing to replay is inactive until a transaction needs it or the other shard sends on it. A sweep activates the rest at 1,000 links a
second in the whole cluster. The announcement is now part of the retransmission, every 300 ms.

**Test.** `RecoveredTransactionTest.manyForcedShardsRestartFirstTheLinksThatAreNeeded` counts messages, and fails without the pacing.

**Cost.** The outboxes of idle links empty after 4 s with 64 shards, and after 18 minutes with 1,024.
