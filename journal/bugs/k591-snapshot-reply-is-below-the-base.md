# A replica gets no entries after its snapshot while the leader's base keeps advancing (open)

Found by a model that traced a timeout of the simulator, with the disk refusals of k490 patched in. It was not shown on real processes.

**Symptom.** A replica has installed a snapshot that is ahead of its leader's base, and gets no entries. Nothing is lost, but the shard has one current replica fewer.
The first round trip without a deletion ends it.

**Cause.** The replica answers `SnapshotRequired` with the base that the message named. If the base has advanced by then, `Replicator.handleAccepted`
keeps probing, and sends `SnapshotRequired` again. That takes the deletion of a WAL segment in every round trip. The simulated segments had 32 KiB; the default is 64 MiB.

**Attempt.** In `FollowerRole.handleSnapshotRequired`, the reply named the replica's commit index. The test passed, but the change was undone.
After a loss of data on a majority, the replica can have commits that the leader lacks, and `contradictsCommittedLog` checks only an `Append`.
By the code, the replica would then acknowledge entries that it does not have, or an index beyond the leader's log.

**Not tried.** After such a reply, the leader could probe with an `Append` at a later index, which compares terms. That can end and restart the planned transfer, so it needs simulation.

**Test.** `RaftReplicaTest.resumesAfterASnapshotIfTheBaseAdvancesAtEveryTick` is marked `@ExpectedToFail`. With a deletion at every second tick, the same scenario passes.
