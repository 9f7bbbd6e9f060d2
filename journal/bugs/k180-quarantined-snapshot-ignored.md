# A quarantined snapshot did not count as evidence

Found by a model that wrote none of the code, testing the recovery gate. One holder of 100 writes was rolled back, and one bit
flipped in the other's WAL manifest. The shard answered 0, and the quarantine with the intact snapshot was deleted.

## Cause and fix

The last committed entry of a quarantine came only from the intact prefix of its WAL, which was empty. A snapshot holds only
committed state, so its header now counts too.

## The remaining case

Writes that lie only after the damage in the WAL needed [a second fix](k180-quarantine-after-damage.md).

## Test and cost

`LostWritesTest.shardStopsIfOnlyAQuarantinedSnapshotHasItsWrites` failed without the fix. A server with a quarantine reads the
header of each snapshot in it at a start.
