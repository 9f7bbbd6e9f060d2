# Read-only transactions filled the disk during a shortage

**Found by** a model that wrote none of the code, testing limits.

**Symptom.** All servers stopped with a full disk after 2,511 reads of 1 MB. With `disk-quota` the shortage never ended.

**Cause.** Results are logged, and nothing slowed the log. Past the quota, no snapshot was taken, so the log was never freed.

**Fix.** `LogThrottle` limits what a leader logs for shards with a disk shortage on any replica. Refusing large results was
rejected: reads are promised to work, and small requests or shrinking writes fill the log too. Snapshots may exceed the quota
while the file system has room. The margin that ends a shortage is at most the size of the state, so an emptied cluster can
reach it.

**Test.** `ResourceExhaustionTest.readOnlyTransactionsStayWithinTheDiskQuota`, which failed without the fix.

**Cost.** During a disk shortage, 20 MiB/s of log per leader by default.
