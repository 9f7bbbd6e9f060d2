# After an outage, single-key transactions claim unrelated keys

**Found by** a model that wrote none of the code, testing recorded histories and outages.

**Symptom.** Each transaction used one of 12 atoms, which a helper found by name. In the second of two partitions 4 s apart, up to 8 atoms on shards with a majority were [stuck](k13-lost-coordinator.md).

**Cause.** In an outage a transaction drops its discovered key, and starts an attempt without any. The origin learned the miss of that attempt,
because only the run before the first attempt had the [condition](k343-learned-prediction-is-stuck.md) that a key was claimed or read.
Later calls of the function then claimed the learned keys for 10 s, and the next outage took their coordinator.

**Fix.** `CallRunner.recordDiscovery` has that condition, for both kinds of run.

**Test.** `UnrelatedOutageTest.singleKeyCallsClaimNoKeyThatCallsAwaitedInAnEarlierOutage` failed without the fix. On five servers, six partitions then left no such atom stuck.

**Cost.** None is known. A name that a run misses after it has claimed or read a key is still learned, which is the open part of the earlier bug.
