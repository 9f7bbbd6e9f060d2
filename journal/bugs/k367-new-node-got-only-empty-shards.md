# A new node got only empty shards during a shortage

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** Six backlogs filled three servers. A fourth took 48 empty shards, and writes stayed refused.

**Cause.** Balancing moved the least busy shards first and stopped at equal counts. It never considered size.

**Fix.** While a node has a shortage, its shards of more than the mean size move first, largest first. Each leaves the fullest such node,
even the leader. A move still needs a difference in counts or a gain in zones, and room on its target. Starting moves for a shortage alone was
not tried, since a brief shortage would then copy the largest shards of a balanced cluster.

**Test.** `PlannerTest.newNodeTakesALargeReplicaFromEachNodeWithAShortage`, whose four cases failed without the fix.

**Cost.** A node that is added during a shortage copies more data, and busy shards can change their leader.

**Limit.** A shortage that begins in a balanced cluster moves nothing until a node is added.
