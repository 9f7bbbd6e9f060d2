# Keeping a diverged server's writes also forced sound shards

Found by a model that wrote none of the code, testing the operator's tools. The procedure stops the diverged shards' other servers. On five servers that stops other shards too, and
`force` then advised `--allow-empty`, which emptied them.

A plan that continues from a diverged replica now covers only such shards. An option to select shards was not added: the operator could forget it.

`RolledBackDiskTest.choosingADivergedReplicaLeavesOtherShardsAlone` failed without the fix. Shards that are really lost at the same time need a second `force`.
