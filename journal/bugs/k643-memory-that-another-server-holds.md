# Forwarded results and followers' snapshots exhausted the heap

Found by two models that tested transactions and old leads. In both cases one leader checked its own pool, and another server held the memory.

**Results.** A coordinator refused a large result by its own pool, but the origin retains it. A client that died with 3,000 forwarded calls left hundreds of results of 1 MB.
An origin without room now neither forwards nor binds a request, and runs it itself, so its own check applies. Thousands of requests can be bound before the first result exists,
so a binding holds only for the next 8 MiB of results on its link (`ForwardedResults`). A later one returns to its origin, which coordinates it after the second return.

A size limit in the grant would have the same staleness, and needs a version. A message that the origin is full would wait behind the grants that cause the results.

**Snapshots.** The leaders' limit assumed that a server follows about two others. With 11 servers and 5 replicas, one held the cuts of ten leaders and exited.
Followers now count their cuts in a pool of their own, and drop the largest contents at its limit. A replica without a cut's content was already a legal state.
Counting cuts as state would have refused writes for the sake of a snapshot.

`LeaderMemoryTest.resultsOfForwardedCallsAreBoundedByThePoolOfTheirOrigin` and the cases of `CutTest` and `ReplicaStateTest` for a follower's cuts failed without the fix.

Costs: in a burst of large results a call can run three times. While an origin's results are at twice their limit, its transactions do not go to the pools of busy keys.
A failover loses a snapshot whose copy the new leader has dropped. The heap has no fixed share left for those copies, so in a shortage that is every copy.

Still open in part: the bound is too high for the smallest heap. One later run of the same load, with heaps of 1 GiB, retained 379 results and reached 361 MiB of a state limit of 358, so a write was refused. The first had reached 288 MiB.
