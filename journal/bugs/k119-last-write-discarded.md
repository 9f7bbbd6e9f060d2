# A returning server's last write was discarded after `force`

Found by a model that wrote none of the code, testing the operator's tools. The cause, the fix and its test are in [the entry on diverged replicas](k44-diverged-replica-overwritten.md).

## The last 100 ms

A write that was acknowledged just before the stop still looked uncommitted, and was truncated if it was the only lost write of its shard.
That disk equals the disk of a leader that stopped with an entry in flight.

| Option | Result |
|---|---|
| Sync the commit index before each reply | Not built. Either holder can be rolled back, so a majority must sync it, which doubles the latency of every write. |
| Copy the replica aside, and rejoin | Not built. The copy needs an operator too, and a new kind of file that `status` and `force` know. |
| Take the whole log for possibly acknowledged | Chosen. |

A replica that has missed skipped terms handles no message of a leader until that leader has checked its last entry. The entry is safe to give up if the leader
has it, or has a later term from before the `force`: that election shows that it never committed. Otherwise the replica is diverged.

The leader had answered such a query only after its first commit. If it needed the returning replica for that commit, and the replica needed a snapshot, both waited for good.

`LostWritesTest.replicaIsKeptIfItsOnlyLostWriteJustPrecededItsStop` and `replicaThatReturnsAfterForceGetsASnapshotFromALeaderThatNeedsItToCommit` failed without the fix.

## Cost

A server that stopped under load together with its peers, was given up by `force` and returns after all, can be listed although nothing was lost. The operator
then empties its directory. `RecoveryGateTest.majorityResumesWithoutTheRestOnceTheRiskIsAccepted` had required it to rejoin. It now accepts that step, only for a log
that is longer than those of all other replicas.
