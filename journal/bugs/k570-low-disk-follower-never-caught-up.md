# A follower that was short of disk never caught up

Found by a model that wrote none of the code, testing disks. A regression of the [catch-up limit](k490-catch-up-fills-the-disk.md).

**Symptom.** With default settings and 180 MiB free, a follower stayed 80 deletions behind. The loss of another server was then an outage, and `status` said that the shards served.
For the same reason, deleting every object did not end a shortage.

**Cause.** `CatchUpLimit` refused every committed byte below one threshold, also if the WAL's files had room for it. `isShardStalled` needed a degraded voter,
and a leader counted a voter as caught up once it had sent the entries, which the voter dropped.

**Fix.** A small catch-up goes on down to 1/32 of `disk-reserve`: entries that need no new WAL file or leave the WAL at about two segments, and snapshots of up to 1/512 of the reserve.
A voter that has rejected an append is reported as behind until it has synced that index. If it is also short of disk and the shard needs it, the shard is reported as stalled.

**Rejected.** One lower threshold: large snapshots would compete with checkpoints for the last megabytes. A rate limit only delays that.

**Cost.** A catch-up can leave less space free. A replica that needs a larger snapshot still waits for the higher threshold.

**Tests.** `smallCatchUpOnALowDiskRestoresTheMajority` and `shardIsReportedAsStalledIfItsMajorityNeedsAFullDisk` in `RebuildCapacityTest` failed without the fix.

**Regression.** A follower refused new entries as soon as they came near its spare segment, if no further file fitted. They can now use that segment up to its margin.
`CatchUpLimitTest` failed without that.
