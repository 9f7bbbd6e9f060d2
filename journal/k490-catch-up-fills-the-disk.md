# A rebuild or a catch-up fills the disk

Found by a model that wrote none of the code, testing operations. Open.

The server exited at every start, beside a quarantine that used 56% of its disk, and after its shards had outgrown the disk.

**Cause.** `SnapshotFetch` checks no free space, and a quarantine stays until every replica is rebuilt.

**Attempt.** Stopping the catch-up, and deleting the quarantine once every shard has a live majority elsewhere, passed both scripts.
It was left out: it deletes data earlier, and had been neither simulated nor reviewed.
