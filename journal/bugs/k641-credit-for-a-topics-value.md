# A subscription's handler wrote past the heap's limit

Found by a model that tested limits. A handler stored each value of a backlog, and acknowledged it in the same transaction. The shortage refused nothing,
because `GrowthCheck` credited the acknowledgement with the value's size, although the window is refilled from disk. Two servers then unloaded the same shard, which could no longer delete.

- One predicate, `freesValue`, now serves the shortage and the quotas. A value of a topic or a promise gives no credit.
- The shards at the critical level must balance among themselves. Before, a backlog on another server could pay for their growth.
- `UnloadPlanner` unloads a replica only while a majority stays loaded. Replicas reach their ceilings in the same tick, so a rule on the peers' reports alone would race.
  Each shard has a fixed order of its voters instead, and a node counts the earlier ones as unloaded once their heap is critical. A fixed minority without the reports
  would leave a server with a smaller heap only a third of its replicas to unload.

`AcknowledgementCreditTest` and `UnloadedReplicaTest` failed without the fix.

Costs: in a shortage, a handler of a subscription can add only 256 bytes per acknowledgement, so its dead letters wait too. A server that may unload nothing
keeps its state above the ceiling. With one or two replicas per shard that would be every server, so those still unload a shard to keep their others (`StateCeilingTest` showed that). A load at a start still skips what does not fit, whatever the peers have loaded.
