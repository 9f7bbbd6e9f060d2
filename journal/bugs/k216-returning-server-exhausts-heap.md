# A returning server ran out of heap at every start

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** Two shards with one node in common each grew to 77% of `max-state-size` while that node was stopped.

**Cause.** A node that is down limits no growth, and a voter caught up and loaded whatever its heap held.

**Fix.** The planner removes the replicas that have outgrown a node. That needs the node's load report, and races with the
catch-up. So a node also ends any load that would exceed a ceiling, and unloads replicas above it, large followers first. Such a
replica accepts no entries, and is loaded again when there is room. The ceiling is two thirds of the heap. One near
`max-state-size` was rejected: all replicas of a running shard can exceed that, and could then not even apply deletions.

**Test.** `StateCeilingTest` and `RebuildCapacityTest.returningServerGivesUpAReplicaThatHasOutgrownItsHeap`. They failed without the fix.

**Cost.** An unloaded replica takes no snapshot, so it keeps the node's WAL from being shortened until it is removed or loaded.

**Not covered.** A snapshot is checked by its encoded size while it is read. One of very small values needs several times that.
