# Coordinating the changes of a topic

**Problem.** Clients created and deleted partitions and feeds one by one, and nothing ordered their steps. K600 to K605 are interleavings of those steps.
A fix had to hold for clients that die between two steps, and for clients of 0.4, which keep sending the old steps.

## Design

One shard logs each change and sends it to the parts until all have applied it: the descriptor's for a topic, and that of partition 0 for a subscription.
The request completes at the end, and other requests on that name wait. No request is new. The old requests on other parts only ask the coordinator whether the part differs from it,
so they are harmless when late, and still repair what version 4 or `force` has left.

| Question | Decision | Rejected, without building it |
|---|---|---|
| Who sends the steps | The leader | Clients, with a generation and a `deleting` flag, as first proposed. A dead client leaves the work to the next opener, which may lack the permission to delete. Clients of 0.4 carry no generation |
| Delayed messages | An update names the receiver's term, and must be the newest from its shard | Tombstones, which grow without a bound. The outbox, whose commands cannot wait for claims without blocking the decisions that end them |
| The coordinator of a subscription | Partition 0, which a client of 0.4 already asks | The descriptor. Forwarding the request there would need a second mechanism to run it exactly once |
| A refused creation | All partitions are reserved first | Undoing it. An old handle could put on a partition that is then removed |
| A partition of another generation | It keeps its values, and takes the new generation and the larger of each limit | Replacing it. A deletion ends only after all partitions have gone, so one survives only if `force` lost its descriptor, and replacing would lose the values of healthy shards |
| What the generation does | It keeps a delayed change of a subscription from the next topic of that name | Putting it in handles. Stored handles and those of 0.4 have none, and a channel's handle also names its successor |
| Repairs | Only in the direction that a client asks for | Copying the coordinator's whole state. After `force`, that would delete subscriptions on healthy shards |

Two wrong guesses lost values after `force`, and a tester (a model) found both. A partition first took its descriptor's settings, so an opening without options
cut the retention on healthy shards once the descriptor was lost. And a forced coordinator resumed a deletion that had long ended. It now drops its unfinished deletions.

Another wrong guess: that a client's version holds for the shards. One learnt of version 5 first, which the simulator found, so it now sends `AwaitCoordinator`.
And that the descriptor needed a flag for a complete creation (K663). A descriptor without an unfinished change is complete.

## Costs

- A creation takes two rounds between shards, and a deletion or a subscription one. Puts and takes are unchanged.
- While a shard is lost, a change that needs it stays unfinished and holds up later calls on that name. Nothing can be unsubscribed while partition 0 is lost.

## What remains

- Version 4 has no coordinator, so overlapping calls can still disagree until `finalize`. So can a call of a client that has not learnt of version 5, until the shards have it.
- A topic that version 4 left incomplete gets its missing partitions at its next opening, even above the limit of 1,024. That gives a handle with which to delete it.
- A descriptor that replaces a lost one has the settings of its opening, and the surviving partitions can retain more than it says.
- `seek!` still moves the partitions one by one.
