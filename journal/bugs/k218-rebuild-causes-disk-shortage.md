# A rebuild caused a lasting shortage

Found by a model that wrote none of the code, testing the operator's tools. After one of four servers was lost, the rebuild used up the others' spare disk, and the cluster refused all growth.

A node offered its whole WAL as spare, although two segments are never freed. A repair could also fill all of the offer, while a shortage ends only with a margin.
So one that began during the transfer lasted. The offer now excludes those segments, and a repair leaves the margin, on disk and in the heap.

`RebuildCapacityTest.rebuildLeavesTheDiskSpaceThatEndsAShortage` and `rebuildWaitsUntilTheRemainingServersHaveRoom` failed without the fix. No test covers the two segments.
On nearly full servers, more shards stay without their third replica.
