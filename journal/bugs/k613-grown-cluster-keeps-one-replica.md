# A cluster that began with one server kept one replica

**Found by** a model, as tester, following the manual.

**Symptom.** After `init` on one server and two `node add`, `status` said healthy. One lost disk lost 37 of 100 acknowledged atoms.

**Cause.** `init` stored `min(3, servers)` as the replica count, for good.

**Fix.** It stores 3. `ClusterDescriptor.countRequiredReplicas` is that target, limited by the active nodes, and the planner, health and readiness use it. A shard grows as it does after `force`.
The recovery gate keeps the target, because a sole voter may have added members. `status` warns below 3 replicas, also in an existing cluster.
Release 0.4.0 refuses a descriptor with more replicas than founders, so this needs a cluster that is created at version 5. An older cluster keeps its count: it did not record whether the operator chose it.

**Test.** `NodeCommandTest.clusterOfOneServerReachesThreeReplicasAsNodesAreAdded` and the two tests after it failed without the fix.

**Cost.** A cluster that grows from one node to two now stops if either is down. Before, it stopped half of its shards, and a lost disk lost them.
