# A quarantine or a long log deleted values

**Found by** a model, as a tester of real processes.

**Symptom.** A rebuild at 68% of the budget left 2 to 1,300 of 2,700 values. A slow follower cost 280 to 1,120 of 3,900.

**Cause.** The budget took the quarantine, and the log that is kept for a follower, for foreign data.

**Fix.** The budget counts the WAL above `min-wal-size` as available, because the compactor shortens it as the disk fills. Eviction also counts the quarantine and unchosen files. The quarantine goes when topics need its space and every shard has a majority elsewhere. See [the design](../early-deletion.md).

**Cost.** A quarantine can go before the rebuild ends. While it or an unchosen copy must stay, puts are refused where values used to be deleted.

**Test.** `EarlyDeletionTest.quarantineGivesWayToTopics` and `longWriteAheadLogGivesWayToTopics` failed without the fix.
