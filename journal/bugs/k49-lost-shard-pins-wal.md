# A shard without a majority pinned the shared WAL

Found by a model that wrote none of the code, testing replication. With two of five servers killed under load, the WAL of the
others grew until the disks were short, and healthy shards refused every write.

## Cause

No snapshot can cover an entry that never commits, so its record pinned the WAL. A leader had also applied that entry, so its
captured state waited for the commit, and counted as one of the node's two running checkpoints.

## Fix

A checkpoint that has no snapshot to write appends the entries after the snapshot again, whatever the replica's role. The log moves
to the copies once all are durable. Plain entry records would not do: each truncates the log, so a crash after the first would lose
acknowledged entries. Copies have their own record, and take effect together at the last one. They do not count towards the next
checkpoint, or large ones would be copied without pause.

A capture is dropped if the shard has no live leader, or after 64 failure timeouts, as when the followers' disks stall. The replica
steps down, reloads its committed state and checkpoints before it can be elected.

## Test and cost

`WalTruncationTest` failed without the fix in all three cases (followers down, recovery gate closed, followers' disks stalled), with
18 to 46 MiB of WAL for a budget of 256 KiB. Diverged and outdated replicas run the same code, and have no case of their own.
`WalReplayTest` replays what a crash can leave of a copy.

Uncommitted entries are written again in each round of checkpoints, and a former leader reloads the shard. A leader that keeps its
followers but cannot commit still occupies a checkpoint for 16 s at a time, while the WAL grows. Requests do no more work.
