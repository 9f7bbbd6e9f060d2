# A missing snapshot went unnoticed

Found by a model that wrote none of the code, testing replication and the operator's tools. A replica whose snapshot file was deleted restarted as an
empty voter, and `adopt` accepted such a copy.

## Cause

Once the WAL had turned over, it held only the vote of an idle shard. That equals a replica that never received an entry.

## Fix

A `Commit` record follows every vote, so the WAL always states an index that the snapshot or the entries must reach. This also catches an
older snapshot. `adopt` now joins logs and snapshots as a start does. The snapshot store reports a file that vanishes at run time as damage.
Directories of earlier formats get the record at their first start; a file that was missing before then cannot be noticed.

Nearby: a server with a damaged `node.meta` advised `init`, and the new cluster would have deleted its quarantine. `init` now refuses it.

## Tests and cost

These failed without the fix: `LostWritesTest.replicaWithoutItsSnapshotDoesNotVote` and `leaderWhoseSnapshotVanishesIsRebuilt`, and both tests
of `IncompleteDirectoryTest`. The cost is one small record per vote.
