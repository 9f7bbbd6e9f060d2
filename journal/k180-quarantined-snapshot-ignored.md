# A quarantined snapshot did not count as evidence

Found by a model that wrote none of the code, testing the recovery gate. One holder of 100 writes was rolled back, and one bit
flipped in the other's WAL manifest. The shard answered 0, and the quarantine with the intact snapshot was deleted.

## Cause and fix

The last committed entry of a quarantine came only from the intact prefix of its WAL, which was empty. A snapshot holds only
committed state, so its header now counts too.

## Still open

Writes that are in no snapshot, and lie after the damage in the WAL, are not seen. That needs a reader that continues past damage, which was not attempted.
`LostWritesTest.shardStopsIfOnlyADamagedWalHasItsWrites` is expected to fail.

## Test and cost

`LostWritesTest.shardStopsIfOnlyAQuarantinedSnapshotHasItsWrites` failed without the fix. A server with a quarantine reads the
header of each snapshot in it at a start.
