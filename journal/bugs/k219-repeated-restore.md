# An interrupted restore could not be repeated

Found by a model that wrote none of the code, testing the operator's tools. After an interruption that followed the upload, the repeated command failed and advised emptying the servers, although the cluster was complete.

It could not tell its own cluster from any other. Half of a restored cluster's id is now a hash of the backup's manifest, so it can, with no change of format.
It then completes the creation as `init` does. `BackupCommandTest.restoreRefusesDamageAndSurvivesInterruption` failed without the fix.

Two restores of one backup get the same id once in 2^32 times. To discard the writes since a restore, the servers must still be emptied; the command warns that it keeps them.
