# A coordinator with a full link never aborted old claims

**Found by** a model that wrote none of the code, testing snapshots, replay and restore.

**Symptom.** After a failover, 20,000 transactions between two healthy shards hung.

**Cause.** The abort of an unknown attempt had the precondition of a new attempt, including fewer than 16,384 attempts on the link. All of those waited behind the claim to be aborted.

**Fix.** An abort needs only a reachable shard and room in the outbox, which drains by itself.

**Test.** `TransactionBacklogTest.coordinatorWithFullLinkAbortsTheClaimsOfItsPredecessor` fails without the fix.

**Cost.** None.
