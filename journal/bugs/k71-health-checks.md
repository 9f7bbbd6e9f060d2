# `/readyz` and `status` succeeded too early

Found by a model that wrote none of the code, testing the operator's tools. The documented rolling restart caused an outage if a server returned empty, or if its disk had stalled.

`/readyz` looked only at the voting replicas that existed. It now fails while a shard with a leader lacks a voter until this server has rebuilt it.
A replica that merely moves here does not count, or a drain would make all servers unready. `status` ignored a node's own report of a stall. That is now
a problem, as are stuck keys while all shards have leaders.

`HttpPortTest.isReadyOnlyOnceItsLostReplicasVoteAgain` and two tests of `StatusReportTest` failed without the fix. There is no cost.
