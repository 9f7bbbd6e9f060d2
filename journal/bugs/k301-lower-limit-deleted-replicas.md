# A lower `max-state-size` deleted current replicas

Found by a model that wrote none of the code, testing recovery and limits. A server that restarted with half its limit lost 3 of 8 replicas while they loaded.

- **Cause.** The planner took every unloaded voter for outgrown above 150% of the limit, although a server loads up to its ceiling, at least two thirds of the heap.
- **Fix.** `NodeCapacity` reports the ceiling, and an unloaded voter also stays below seven eighths of it.
- **Test.** `RebuildCapacityTest.restartWithALowerLimitKeepsCurrentReplicasThatFitInTheHeap`; it failed without the fix.
- **Cost.** The server stays above its limit, so its shards refuse writes that add data.
