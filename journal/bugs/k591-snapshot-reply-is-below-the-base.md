# A replica gets no entries after its snapshot while the leader's base keeps advancing

Found by a model that traced a timeout of the simulator, with the disk refusals of k490 patched in. It was not shown on real processes.

**Symptom.** A replica has installed a snapshot that is ahead of its leader's base, and gets no entries. Nothing is lost, but the shard has one current replica fewer.
The first round trip without a deletion ends it.

**Cause.** The replica answers `SnapshotRequired` with the base that the message named. If the base has advanced by then, `Replicator.handleAccepted`
keeps probing, and sends `SnapshotRequired` again. That takes the deletion of a WAL segment in every round trip. The simulated segments had 32 KiB; the default is 64 MiB.

**Attempt.** In `FollowerRole.handleSnapshotRequired`, the reply named the replica's commit index. The test passed, but the change was undone.
After a loss of data on a majority, the replica can have commits that the leader lacks, and `contradictsCommittedLog` checks only an `Append`.
By the code, the replica would then acknowledge entries that it does not have, or an index beyond the leader's log.

**Fix.** `SnapshotRequired` also carries the leader's commit index, and the reply names the lower of the two commit indexes. It is then never beyond the leader's log,
and counts toward no commit. The next `Append` compares the terms at that index, which shows every conflict that a comparison at the base would show.
Three of about 1,300 seeds with a forced recovery or a new server had timed out on this, all with a failure timeout above 4 s, where a segment fills within one tick.

**Test.** `RaftReplicaTest.resumesAfterASnapshotIfTheBaseAdvancesAtEveryTick`.
