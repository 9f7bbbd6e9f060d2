# A replaced server left shards without a route

Found by a model that wrote none of the code, testing the operator's tools. The old machine booted once more, and the shards that its replacement led became unreachable.

## Cause

Peers accepted it by node id. It took its replacement's routes for its own old claims and resigned them, and a leader never announced itself twice.

## Fix

A node refuses a server whose id belongs to a live peer with another incarnation. A restarted server resigns only the routes of its own incarnation.
A leader announces itself again if its route was resigned.

## Tests and cost

`PeerConnectionsTest.replacedServerIsRefusedWhileItsReplacementRuns` and `leaderAnnouncesItselfAgainAfterAnotherServerResignedForIt` failed without the fix. There is no cost.
