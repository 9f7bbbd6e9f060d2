# An added node deleted its quarantine before its rebuild

Found by a model that wrote none of the code, testing the operator's tools. The check combined current routes with each shard's verdict from its last tick, which had still seen the first placement.
A verdict now counts only for the route that it was computed for.

`RebuildTest.serverOutsideTheFirstPlacementKeepsItsQuarantineUntilItIsRebuilt` failed without the fix. There is no cost.
