# Writing our own Raft

## Problem

Every shard needs a replicated log. The leader must run a function *before* replication, so that a
function that throws, loops or is not reproducible never reaches a follower. All groups of a node
must share one write-ahead log, or 64 shards cost 64 syncs. And the protocol must run in a seeded
simulator.

## Options

Peer figures are from a harness run before this project had code (three servers of 4 cores).

| Option | For | Against |
|---|---|---|
| Apache Ratis | Maintained; 300,000 to 456,000 batched increments/s | One log and several threads per group; applies after commit; 74,000 to 100,000/s over 16 groups; owns its threads and clock |
| SOFAJRaft | Fastest peer over 16 groups (113,000 to 147,000/s) | The same structure; failover takes 1.1 to 1.8 s |
| Our own | All three needs met | We must find its bugs ourselves |

We wrote our own, in `lockstep.raft`.

## Choices inside it

**Followers apply on commit.** The starting design had every replica apply on append, with a rebuild
after truncation. That is only needed if followers evaluate functions. With the value form in the log
a follower gains nothing by applying early, so only a deposed leader ever reloads its state.

**Failure detection is per pair of nodes, on its own loop.** A 250 ms election timeout per shard
would fire whenever an event loop is busy for that long, and a function may legally run for about
200 ms. The control loop runs no function, so it can keep the short timeout. Shards keep a timeout of
2 s for a leader whose node is alive but whose loop is stuck. A node counts as alive only if it
*answers*, which covers one-way partitions. Silence is counted in ticks, not in elapsed time, so a
node that was itself paused does not suspect everybody when it wakes.

An idle shard still sends one heartbeat of about 10 bytes per follower every 250 ms, packed into the
frame that its loop sends anyway. Removing that needs a quiescence protocol, to save about 500 small
messages a second per cluster. Not done.

**A refused pre-vote is answered again.** Two followers see a closed socket microseconds apart. The
first asks for a pre-vote, and the second refuses because it still believes in the leader. A retry
timer would add over 100 ms to such a failover, so the voter keeps the request and answers it again
when it notices. A voter that refuses because its own log is longer campaigns at once.

**Snapshots are pulled.** A published snapshot holds only committed state, so copying it needs no term
and no Raft message beyond "you need one". The receiver asks for each chunk, which gives flow control
and a limit on concurrent transfers.

**A member is a replica id and a data directory's incarnation.** Either alone is unsafe:

- With only an id, a stale leader that still lists the replica as a learner would recreate it on a
  wiped node, after it had been promoted and had voted.
- With only an incarnation, a replica that is removed and later added again could be given a snapshot
  older than entries that it once acknowledged, and then vote under the old membership.

So a node creates a replica only when a *committed* membership names its current incarnation with an
id above any that it has used, and it keeps a tombstone. That membership travels with the route
announcement, so there are no join or removal messages.

**A cluster is created over the network.** Formatting each data directory offline was the first idea.
Running that step again on a wiped node, which automation will do, recreates a voter with no memory.
Instead `init` reads the random incarnation of each empty server and writes those into the cluster
descriptor. A wiped node has a new incarnation, and can only return as a learner.
