# K655: a backup of over 10 minutes started again

**Found by** two models, as testers of operations and of topics.

**Symptom.** `Starting the backup again: the capture of shard 1 has expired`, although the command made progress.

**Cause.** The command copies one shard at a time, and sent nothing to the other servers. They took that silence for a stalled backup.

**Fix.** While it gets chunks, the command sends `KeepCaptures` every 5 s to the servers whose shards are yet to be copied. Copying from all servers in turn lost, because the archive has one shard after another.

**Cost.** None measured. A server of 0.4.0 does not know the message, so it is not sent one and keeps the limit.

**Test.** `SlowBackupTest.serverKeepsItsCaptureWhileAnotherIsCopied`, which failed without the fix.
