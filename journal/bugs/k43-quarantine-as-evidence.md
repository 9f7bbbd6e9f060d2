# The gate trusted a server that had lost its data

Found by a model that wrote none of the code, testing replication. Of the two holders of 100 writes, one was rolled back and the other
quarantined its files. The shard answered 0, and the quarantine, which was the last copy, was deleted.

## Cause

A report from a new incarnation counted as that voter's, although it said nothing about the old log.

## Options

| Option | Result |
|---|---|
| Count that server as absent | Undone; see below. One emptied disk and a restart of the other holder would need `force`, although a majority is sound. That is the `disk-damage` scenario. |
| Report the end of the quarantined log | Not built. A leader often dies with an entry that only it has, so one damaged disk would stop shards. |
| Report the last entry that the quarantine records as committed | Chosen. A sound majority always reaches it. |

A shard whose replicas do not reach that entry stops, and so keeps the quarantine. `status` explains it, and `force` continues from the quarantine.

## What cannot be fixed

If the second holder's disk is empty, and no client or peer that saw the writes still runs, all disks and processes are in the state that
follows one emptied disk and no rollback. There the shard must resume without an operator, because a majority is sound. So one of two
promises must fail. `LostWritesTest.shardStopsIfNoDiskHasATraceOfItsWrites` shows it, and a model that did not write this argument checked it.
This is the first of the README's known issues, and the only case of this bug that is open.

Stopping in both cases was then built: a new incarnation without a quarantined commit counted as absent. That test passed. But
`verify disk-damage` never healed, 11 of 116 simulator seeds made no progress, and two tests of a single lost disk failed. Every such outage would
need `force`, to guard against two of three disks failing at once, so it was undone.

The empty directory may only be a volume that was not mounted. When the real one returned, its replica had been removed, and was deleted with
the last copy of the writes: only a removal after `force` was checked. Now every replica that has no commit of the current term asks the leader
first, and is listed as diverged if the leader lacks its commits. A removal then takes one more round trip, and needs a leader.
`LostWritesTest.directoryThatReturnsAfterAnEmptyStartIsKeptIfItHasLostWrites` failed without that.

## A rollback to just after `force`

A sole voter adds members alone, so any node may have later writes. It waited only 8 failure timeouts for them, because the survivor of a `force`
that merely restarts has the same files. It now waits for all nodes, a witness or another `force`, like any replica after a full stop.
`RolledBackDiskTest.formerSoleVoterDoesNotLeadAlone` failed without that.

The cost is that second `force`, if the survivor restarts before its peers are replaced. `ForceCommandTest` had required it to resume, and now
requires the wait and runs the command.

## Tests and cost

`LostWritesTest.shardStopsIfOnlyAQuarantineHasItsWrites` failed without the fix. `RolledBackDiskTest` covers `status` and `force`. A server with a
quarantine reads its WAL once more at each start.
