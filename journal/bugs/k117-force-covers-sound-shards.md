# Keeping a diverged server's writes also forced sound shards

**Replaced.** [`force` is final](../final-force.md), and no clock chooses a history.

Found by a model that wrote none of the code, testing the operator's tools. The procedure stops the diverged shards' other servers. On five servers that stops other shards too, and
`force` then advised `--allow-empty`, which emptied them.

A plan that continues from a diverged replica now covers only such shards. An option to select shards was not added: the operator could forget it.

`RolledBackDiskTest.choosingADivergedReplicaLeavesOtherShardsAlone` failed without the fix. Shards that are really lost at the same time need a second `force`.

The test once read 9 of 10 increments. Its last transaction had committed on the diverged replica's shard, and the stop came before the other shard applied it.
The first `force` then aborted that part, as it must to free the key. With the stop right after the reply, 4 of 5 runs ended at [10 10 9], and none of 5 that first
read all counters. The test now reads them, and the manual states the limit.
