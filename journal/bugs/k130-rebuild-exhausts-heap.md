# An automatic rebuild exhausted the heap of a sound server

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** Six servers held two large shards on disjoint nodes, at 77% of `max-state-size`. After one server was lost, a
sound one received the second large shard, and exited with `OutOfMemoryError` at every start. With even shards, a rebuild took
all remaining servers to 122%, and the cluster refused growth.

**Cause.** The planner counted replicas, not bytes. It avoided only targets that were short already. Drains and moves for
balance had the same gap, for the disk too.

**Fix.** Load reports carry a node's limits and the size of each of its replicas. A move is planned only if all members of its
target fit, learners at their full size. A report of spare bytes alone would miss the moves in progress, and sizes from leaders
alone would miss a shard without a leader. A surplus learner is removed if its node's members outgrow 112.5% of the limit. That
rule ignores the disk: a partly received snapshot lowers the free space, so the move would be cancelled and planned in a cycle.

**Test.** `RebuildCapacityTest` and four cases of `PlannerTest`. All failed without the fix.

**Cost.** A shard that fits nowhere stays on two replicas, and a drain waits. A load report grows by about 10 bytes per replica.
