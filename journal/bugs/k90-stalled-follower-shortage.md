# A follower with a stalled disk made the cluster refuse writes

**Found by** a model that wrote none of the code, testing replication.

**Symptom.** With 7 MiB of state, the follower reported 362 MiB and a shortage of heap.

**Cause.** Each shard could have 4 MiB of unsynced entries on it, and those really are in its heap.

**Fix.** A follower drops appends while no sync has ended for a tick and a thirty-second of `max-state-size` is unsynced.
Ignoring its shortage instead would have let it run out of heap.

**Test.** `StalledFollowerTest`, which failed without the fix.

**Cost.** The leader resends those entries when the disk recovers.
