# A restore exhausted the heap

Found by a model that wrote none of the code, testing the operator's tools. A backup of six servers was restored onto seven of the same size. Two large shards met on two servers, which exited at every start.

The first placement depends only on shard numbers, and nothing compared it with the heaps. The command now sums each server's replicas, and every server
checks that sum before the first one changes anything. The limit is 125% of `max-state-size`, so that a backup taken during a shortage fits on equal servers.
Placing by size was not built: every server derives the first placement from the node list. Disk space is not checked.

`BackupCommandTest.restoreRefusesServersWhoseHeapIsTooSmallAndChangesNothing` failed without the fix. A restore above that limit needs a larger `max-state-size`, even if the heap would have held it.
