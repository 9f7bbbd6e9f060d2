# A client could not write after `force` with a rolled-back disk

Found by a model that wrote none of the code, testing the operator's tools. Every write of a running client timed out, while new clients worked.

## Cause

Its session had returned to an earlier sequence number, and waited for requests that the client had already released.

## Fix

If the [receipt](k45-client-proves-rollback.md) in an attach names an entry that `force` gave up, the leader ends that session, and the client opens
another. Sessions that lost nothing stay.

## Test and cost

`LostWritesTest.clientGetsANewSessionOnceForceHasAcceptedTheLossOfItsWrites` failed without the fix. There is no further cost.
