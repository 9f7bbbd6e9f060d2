# The structure of a shard's leader

**Problem.** `shard.leader` was one package of about 50 files. Most of its classes reached every replicated table through `LeaderLog`. A transaction's
state at its origin was its membership in six collections, four cycles ran through method references, and eight intervals repeated link
messages. Followers derived the owner of each effect from its name, which keys that move cannot allow.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Access to tables | Constructor parameters. `Term` has what all parts share, and no table | Passing `ShardState` and copying fields. It is shorter, but no rule can enforce it |
| Calls from the coordinator and from probes to the local origin | Two named interfaces, `LocalRequest` and `LocalOrigin` | Messages to the own shard. A local decline would become asynchronous, and a successor could see a predecessor without an attempt |
| State of a transaction | A sealed type. `WaitQueue` makes every change, so the state determines the membership | An enum with shared fields, which allocates nothing. The state object replaces a wrapper that each running request had |
| Retransmission | Each sender has one method that takes a rule for what is lost. The timer and a link reset pass different rules | A queue of unanswered messages, which costs a node or several pointer writes per message |
| Timers | Periodic work uses the term's `TimerQueue`. Sweeps and the acknowledgement delay stay in the tick | A timer per acknowledgement, which is a heap operation per message |
| Owners in `Execute` | Effects grouped by owner. Followers pass each group to its link as it is | An owner per effect. It would add about 2 bytes instead of 7, but every replica would regroup the effects |
| Owners in `Footprint` | `RoutedFootprint` in memory. A logged or proposed footprint is one owner's part already | A new layout, which the frozen formats share |
| Checks for resource pressure | Three small classes, each beside the data that it needs | One class, which would depend on sessions, channels and the coordinator |

`ObjectName.getShard` remains, as the hash that is part of the disk format. `ArchitectureTest` lets only `ShardMap` call it in the product.

## Timing that changed

One interval of 250 ms replaced 200 ms (votes, pings, the check for stuck keys), 300 ms (outbox commands) and 1 s (forwarded calls). The long
wait for a forwarded call was not needed, because the answered ping already shows that its proposal was lost. Outbox commands now also wait for a ping.

## Invariants that cannot be asserted

- A decision's position is at least its claim's bound. A deposed leader can receive a decision that rests on its successor's grant.
- Inherited claims obey the rules of ranks. Claims converted from old formats need not, so `adoptHolder` checks nothing.

## Costs

`simulate contention --pattern TASK --shards 16 --clients 16`, at 3,000 tasks a second:

| | Before | After |
|---|---|---|
| Link messages per task | 6.63 | 6.61 |
| Log bytes per task | 599.7 | 606.8 |
| Allocation of the whole simulator for 12,000 tasks, without escape analysis | 662 MiB | 664 MiB |

**Wrong guess.** The split was expected to remove 600 lines, and `shard` grew by about 440. Seven small classes were merged into others, but imports
between packages, constructors that name their tables, the state type, the owners and the invariants added more.
