# New transactions lost writes after `force` resumed rolled-back shards

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** After `force` ended the wait for an absent server, 3 of 12 new, acknowledged transactions lacked one write and 4 left a ref unreadable. `status` was healthy.

**Cause.** That form of `force` keeps the Raft group, and started no epoch. A rolled-back shard reused link sequence numbers, which the other shard
dropped as duplicates, and asked for commands that the other had trimmed.

**Fix.** The command now chooses an unused epoch here too. Replicas put it in bits 32 to 47 of the term that they skip to, so whichever one leads first, or after any
number of failovers, finds it there and logs `RestartAllLinks` before its first input. That also moves session and value ids to the epoch.
Deriving the epoch from the shard's own state would fail at a second rollback, which forgets the first restart.

**Test.** `RecoveredTransactionTest.shardThatContinuesFromAnOlderLogRestartsItsLinks` fails without the restart. The rolled-back case of
`RecoveryGateTest.replacedReplicaIsKeptIfItHasWritesThatForceLost` now tells the log checker that two histories exist, because the new leader appends an entry at once.

**Cost.** Such shards have terms above 2^32. A forwarded transaction in flight gets an unknown outcome. A cluster that 0.2.0 left in this state is repaired by a backup and a restore.
