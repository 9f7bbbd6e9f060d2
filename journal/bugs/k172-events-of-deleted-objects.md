# The events of deleted objects displaced those of a live watch

**Found by** a model that wrote none of the code, testing the fixes of watches and limits.

**Symptom.** After 32,000 watched atoms had been deleted, a watch got 804 of 8,000 commits across a failover.

**Cause.** Nobody confirms such events, and the new equal shares protected each deleted object. FIFO eviction had dropped
them first.

**Fix.** Deleted objects keep only what the existing ones leave, or one thirty-second of the buffer.

**Test.** `WatchTest.eventsOfDeletedObjectsDoNotEvictThoseOfALiveWatch`, which failed without the fix.
