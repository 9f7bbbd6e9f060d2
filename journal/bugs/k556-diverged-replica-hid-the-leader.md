# A diverged replica hid its shard's leader

Found by a model that wrote none of the code, testing operations.

**Symptom.** Beside a diverged replica with higher terms, `status` reported an election on a shard that served, and `backup` timed out.

**Cause.** `ClusterStatus` accepted only a leader with the highest term of all replicas. `ProblemFinder` counted a diverged voter as present.

**Fix.** Diverged replicas count neither for that term nor toward a majority.

**Tests.** The two `divergedReplica...` tests of `StatusReportTest`, which failed without the fix.
