# An unloaded leader hid an outage

**Found by** a model, as tester of the fix for K648, with real processes.

**Symptom.** No server had the heap for a shard. `status` named a leader and said that the shard serves requests, but every request timed out.

**Cause.** An unloaded replica that supplies its log leads until its first entry commits. Unloaded followers accept no entry, so it led for good, and reported that role.

**Fix.** It reports the role of a candidate.

**Test.** `SoundMajorityTest.shardWithoutALoadedReplicaReportsNoLeader` failed without the fix.

**Cost.** None.
