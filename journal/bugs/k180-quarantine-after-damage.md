# A quarantine counted only up to its first damaged byte

Found by a model that wrote none of the code, testing the fixes of recovery. Of the two holders of 100 writes, one was rolled back, and one bit
flipped in the other's WAL manifest. The shard answered 0, and the quarantine with the intact snapshot was deleted.

## Cause

`QuarantinedReplica.readLastCommits` replayed only the intact prefix of the WAL, which was empty. It read no snapshot.

## Fix

It also reads each snapshot's header and, if the WAL is damaged, every valid page of every segment, without the manifest (`WalFragments`).
Each fragment is replayed alone, because a missing page may have truncated the log. Any WAL or snapshot file now identifies a quarantine.

A commit whose every record is destroyed still leaves no evidence, as on an emptied disk. `force` still uses a quarantined log only up to its damage.

## Tests and cost

`LostWritesTest.shardStopsIfAQuarantineWithoutAWalHasItsWrites` and `shardStopsIfItsWritesFollowTheDamageInAQuarantinedWal` failed without the
fix. A server with a damaged quarantined WAL reads it once more at each start.
