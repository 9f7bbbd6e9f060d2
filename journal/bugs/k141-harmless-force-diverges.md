# A harmless `force` left a sound replica diverged

Found by a model that wrote none of the code, testing the changes to storage and recovery. It took a shard that was idle while the WAL turned over, and a restart.

A replica whose WAL had no entry of its shard resumed without the terms that its snapshot records. As leader it could not confirm the returning replica's last commit.
It now keeps them. Snapshots of earlier formats have no terms, so an entry before the first known term also counts as present if no terms were skipped in between.

`LostWritesTest.soundReplicaRejoinsAfterForceAlthoughItsShardWasIdleThroughACompaction` failed without the fix. `RemovalCheckTest` covers earlier formats. There is no cost.
