# The gate trusted a server that had lost its data

Found by a model that wrote none of the code, testing replication. Of the two holders of 100 writes, one was rolled back and the other
quarantined its files. The shard answered 0, and the quarantine, which was the last copy, was deleted.

## Cause

A report from a new incarnation counted as that voter's, although it said nothing about the old log.

## Options

| Option | Result |
|---|---|
| Count that server as absent | Not built. One emptied disk and a restart of the other holder would need `force`, although a majority is sound. That is the `disk-damage` scenario. |
| Report the end of the quarantined log | Not built. A leader often dies with an entry that only it has, so one damaged disk would stop shards. |
| Report the last entry that the quarantine records as committed | Chosen. A sound majority always reaches it. |

A shard whose replicas do not reach that entry stops, and so keeps the quarantine. `status` explains it, and `force` continues from the quarantine.

## What cannot be fixed

If the second holder's disk is empty, no copy of the writes exists. Unless a client or a peer that saw them still runs, all disks and processes
are in the state that follows one emptied disk and no rollback, where the shard must resume. Stopping in both cases would save nothing: the
operator could only force. `LostWritesTest.shardStopsIfNoDiskHasATraceOfItsWrites` shows it.

## Tests and cost

`LostWritesTest.shardStopsIfOnlyAQuarantineHasItsWrites` failed without the fix. `RolledBackDiskTest` covers `status` and `force`. A server with a
quarantine reads its WAL once more at each start.
