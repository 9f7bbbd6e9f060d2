# The log throttle blocked all reads of a shard

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** During a disk shortage, one client's transactions returned 3 MB each. Another client's reads and acknowledgements
timed out.

**Cause.** The throttle of k73 paused the whole shard until the allowance had covered each large entry.

**Fix.** A shard above its rate delays only the requests of sessions that have used their `LogQuota`. The pause remains as
the bound for what no session is charged for, such as messages of other shards, and for many sessions together. One large entry
does not count toward it. A result's size is unknown at admission, so a session whose last result was large starts concurrent
transactions 500 ms apart.

**Test.** `ResourceExhaustionTest.largeResultsDelayNoOtherClientDuringADiskShortage`, which failed without the fix.

**Cost.** A shard can exceed its rate by two large entries instead of one. The first large results of several sessions at once
still pause it.
