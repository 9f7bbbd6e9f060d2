# An empty replacement was ready for a moment

Found by a model that wrote none of the code, testing operations.

**Symptom.** With seven servers and few shards, 3 of 32 replacements passed `/readyz` for 20 to 40 ms before they had any replica.

**Cause.** Only shards with a live leader counted as rebuilding. The first peer to connect could lead only shards of which the replacement was no member.

**Fix.** A shard counts until it has had no live leader for four failure timeouts, measured from the node's start at the earliest. That also covers elections.

**Cost.** A shard without a majority keeps a replacement unready for that long.

**Test.** `RebuildCapacityTest.replacementCountsAShardWithoutALiveLeaderUntilItIsUnreachable`, which failed without the fix.
