# The events of deleted objects filled the history pool from other shards

**Found by** a model that wrote none of the code, testing watches.

**Symptom.** After 16,000 watched atoms were deleted on 64 shards, a paused watch got 171 of 8,000 commits across a failover.

**Cause.** Nobody confirmed a deletion, so its events stayed until an eviction. The earlier fix (k172) chose well only within
one shard, and the server trims the shard that holds most.

**Fix.** Clients confirm deletions, and the leader releases one when each of its watchers has confirmed it or ended. A
deletion that is unconfirmed at a change of leader still waits for an eviction.

**Test.** `WatchTest.eventsOfADeletedObjectAreReleasedOnceNoWatcherNeedsThem` failed without the fix.

**Cost.** While a deletion is unconfirmed, its leader scans the buffered events every 200 ms.
