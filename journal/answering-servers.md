# A server that answers is not down

**Problem.** With one of three servers upgraded, the other two refused its protocol version. `status` called them down and suggested `force`,
which split the cluster. The upgraded server had also rewritten `node.meta`, so the old release could no longer open its directory.

## What counts as an answer

| Option | Outcome |
|---|---|
| A refusal in the handshake | Misses TLS failures, which come earlier |
| A list of error texts | Misses the next text. `init` failed that way on a name that did not resolve yet |
| An accepted TCP connection | A proxy accepts connections for a stopped server, and would block `force` for good |
| Any received byte | Chosen. `force` also refuses while a peer reaches a node that the command does not |

A frozen process sends nothing, and so counts as down.

## When a starting server exits

Exiting at any refusal was rejected. After a full stop, one server with an expired certificate would make each of the others exit before it could
accept the next. So a server starts at the first acceptance, and otherwise exits if half of the nodes refuse it. One refusal is enough only if the
start would upgrade the format, which cannot be undone. The check costs a restart one round trip, or 3 s if all peers drop packets.

## Slow and stalled disks

A node is degraded during any sync above the failure timeout, which is right for handing shards over. Reports used the same flag, and so called
syncs of 600 ms an outage. Using the commit index was rejected, because an idle shard makes no progress either. Reports now require 4 s of
uninterrupted degradation (`StalledNodes`).

A slow follower made healthy servers keep four WAL budgets: 131 MiB with a budget of 32 MiB and under 1 MiB of state. That retention exists for the
time of a snapshot transfer, which depends on the state. It is now eight times the state, as before for a large one, and at least 1.5 budgets.
