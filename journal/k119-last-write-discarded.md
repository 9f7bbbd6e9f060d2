# A returning server's last write was discarded after `force`

Found by a model that wrote none of the code, testing the operator's tools. The cause, the fix and its test are in [the entry on diverged replicas](k44-diverged-replica-overwritten.md).

A write that was acknowledged in the last 100 ms before the stop still looks uncommitted. If it is the only lost write of its shard, the replica is not
listed (`LostWritesTest.replicaIsKeptIfItsOnlyLostWriteJustPrecededItsStop`). Its disk equals that of a leader that stopped with an entry in flight, which is the
usual case under load. Telling them apart takes a second sync before every reply.
