# A restored cluster reused attempt ids

**Found by** a model that wrote none of the code, testing snapshots, replay and restore.

**Symptom.** After a restore of a backup that was taken under load, transfers lost their write on one shard, or two shards blocked
each other for good while `status` reported nothing.

**Cause.** An attempt id is a term and a counter, and attempts of one term share keys, because their leader remembers its undelivered
writes. A restore kept the claims and outboxes, and started at term 1. The new leader's first proposal shared a key with an old claim of
term 1, overtook that claim's decision, and read the stale value. `force` repeated ids too, because the shift dropped the epoch from the term.

**Fix.**
- The restore command ends every attempt before it uploads a state (`BackupDecisions`). It collects the outboxes while it verifies the file, replays them
  into their participants, drops the other claims, and clears the links. No old id is left, so backups of every format restore whole.
- The epoch is part of an attempt id, as an offset of its 22 bits of term.
- A participant logs a decision that it cannot apply, and `status` lists its keys. A restore or a `force` that must drop one logs an error with the keys.
- A participant no longer confirms a put whose claim is still open. After `force`, the link's count jumped ahead of the replayed decision.

Restoring into a new epoch was the alternative. It restarts every link, which is a million with 1,024 shards, and leaves old ids in held puts and withheld results.

**Tests.** `RecoveredTransactionTest`. Without the fix, both forms of the lost write, the repeated ids, the early confirmation and the missing report fail.
The simulator now restores its last backup to new servers, with transactions waiting (`RestoreCheck`). `ForcedEpochTest` had missed the repeated ids because its
terms kept counting across epochs; they now restart as on a server.

**Cost.** The restore command holds the decisions in flight in memory. Nothing changes on the path of a request.
