# A forced history replaces only its ancestors

**Problem.** On real processes, `force` was interrupted and repeated on node 0, and later run on node 1 alone. When the two met, 14 of 24 shards
returned to node 0's older history, because the repeated command had given them epoch 2 against node 1's epoch 1. An epoch shows how many
commands a server knew of, not which ones.

The same comparison decided in five places, and `ForceLineageTest` fails for each without the change:

| Comparison | Effect |
|---|---|
| A replica's epoch with that of the route | The find. It also replaced the first group after a `force` that had only ended its wait |
| A replica's link epoch with that of its leader | A replica of an unrelated ended wait became an unchosen file, with no operator |
| The epochs of the copies that `force` lists | The lower one could not even be named |
| A quarantine's link epoch with that of the route | A quarantine of an unrelated `force` with an equal or higher epoch was deleted |
| The seconds in two replica ids | Two commands in one second counted as one group |

**Rule.** Each history has a force id and the ids of its predecessors (`Lineage`). One replaces another only if it has that one's id. The command
passes the lineages of the copies and routes that it saw, so a history that `--from-node` rejected is a predecessor too. Epochs still keep counters apart, and order routes.

| Option | Outcome |
|---|---|
| Record one parent epoch | Rejected. It misses longer chains, and two unrelated groups can have the parent's epoch |
| Compare the times of the commands | Rejected. A clock error would choose the history |
| Keep the epoch when a command is repeated | Rejected. It hides this sequence, but not two complete runs on one side |
| Keep the lineage in the state machine | Rejected. Routes, log reports and quarantines need it without a loaded state |
| Placeholders in the membership | Chosen. It reaches all three, and old logs and snapshots need no second decoder |
| A random id for a `force` that only ends a wait | Not built. That command writes no membership. Its link epoch and range of terms serve as the id, and the log already keeps 1,024 terms |

The lineage has at most 32 ids, because every route carries it. A dropped id stops a shard that could have continued, and so does a predecessor
of a group that format 3 forced. Both errors are on the safe side.

Two ended waits in one group share an id if they have one link epoch and one of the 1,000 ranges, which takes a rolled-back disk.
A lineage therefore also has the [term id of the first commit](bugs/k620-two-forces-after-a-rollback.md) after each.

## A server that `force` gave up confirms an old disk

C stops. A moves to a second host, and `force` lets A and B continue. Later B is down, A's old disk is back on the first host, and C starts. A and C then serve the old state.

No process has run on C's host or on A's first host in between, and `force` could reach neither. Their disks and markers equal, bit for bit, those after
a crash of both while B is down. A lineage does not help, because only B and the replaced disk have it. Waiting whenever two servers restart together does not help either:
if C was only cut off, the state equals that after a crash of A alone. The age of a marker would be a guess by the clock.

So it stayed a limit at first. [Restart proofs](restart-proofs.md#host-ids-only-in-a-peers-memory) has the change that removed it.
