# A rebuild or a catch-up filled the disk

Found by a model that wrote none of the code, testing operations.

**Symptom.** The server exited at every start, beside a quarantine that used 56% of its disk, and after its shards had outgrown the disk.

**Cause.** A shortage limits only new writes. Snapshots and committed entries were written without a check, and a quarantine stayed until every replica was rebuilt.

**Fix.** A replica drops them while less than a quarter of `disk-reserve` and one WAL segment is free (`CatchUpLimit`), and its leader sends them again.
The server then deletes its quarantine, if each shard is rebuilt or has a majority elsewhere. Keeping it was rejected: one damaged byte would leave
the server short of disk, and its shards would refuse writes until an operator acts.

**Why that deletes no last copy.** The shard must have a live leader, and a committed membership with this node's new incarnation. A quorum without the
quarantined replica committed that entry, and so has every earlier one. The other voters must be alive, on their own disks, and a majority of `replicaCount`.
A shard that is behind a commit of the quarantine elects no leader without `force`. Anything else that only the quarantine has would also have been deleted at the end of the rebuild.

**First attempt.** It also counted a voter whose node had a new disk, and a shard that did not list this node. It was left out as unsimulated.

**Cost.** The quarantine can go before the rebuild ends. A server whose replicas do not fit stays behind and short of disk until an operator adds space
or stops it; its replicas are not moved. A shard that needs such a replica for its majority waits.

The limit also refused [small catch-ups](k570-low-disk-follower-never-caught-up.md), and did not cover [the spare WAL segment](k572-spare-segment-filled-the-disk.md).

**Tests.** In `RebuildCapacityTest`, `returningServerCatchesUpOnlyIfItsDiskHasRoom` and `quarantineIsDeletedIfTheRebuildLacksSpace` failed without the fix.
The two `quarantineIsKept...` tests failed with their conditions removed.

**Simulation.** 600 seeds passed, but the simulator's disks always have room. With refusals patched in for part of each run, 500 seeds showed no wrong answer,
and three timed out before a learner had caught up. One was traced. The refusal had delayed a snapshot beyond the retained log, and the leader then deleted
a 32 KiB WAL segment at every tick, so each reply to `SnapshotRequired` named an index that was already below its base. That takes a segment per tick, and was [fixed later](k591-snapshot-reply-is-below-the-base.md).
