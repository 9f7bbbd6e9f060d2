# Separate runs of `force` broke the links between their shards

**Found by** a model, as tester, who ran `force` on both sides of a partition.

**Symptom.** After the partition, new transactions were stuck, or acknowledged without one of their writes.

**Cause.** Each side forced the shards of which the other had the majority, and both chose epoch 1. A forced shard then replaced a history that had already exchanged commands with
the other side in that epoch. The two ends of a link had counted different commands, and nothing restarted it.

**Fix.** An unchosen replica whose links have reached the epoch of its successor reports that to the leader, and stays until the route shows a later epoch.
The leader skips terms, so the next one restarts all links. The message needs version 5.

**Test.** `SeparateForcesTest.transactionsCommitOnceTheGroupsHaveMet` failed without the fix.

**Cost.** One election per such shard.

**What remains.** Transactions in the moments before that election can still be partial, and nothing detects the case if no replica of the replaced history returns.
A complete fix stores the other shard's group in each link, and sends it with each batch.
`SeparateForcesTest.transactionsCommitIfOnlyTheForcedHistoriesMeet` is expected to fail. It passes if neither side commits a transaction during the partition.
