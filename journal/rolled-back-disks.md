# Rolled-back disks without a witness

## Problem

Three servers; node 2 is down while nodes 0 and 1 acknowledge 100 writes. Both stop, node 1's volume returns to an
earlier snapshot, and nodes 1 and 2 start first. They elected a leader and answered 0. Node 0 then found a leader that
contradicted its committed log, and exited at every start. Witnesses lived in memory, and a restarted replica continued
with any majority after 2 s.

## Options

| Option | Result |
|---|---|
| Store the witnesses' observations on disk | Not built. The only server that saw the writes is the one that is down. |
| Wait until all voters are up | Not enough: nodes 1 and 2 still form a majority in the election. This is the planted bug "ignores the logs that its peers report". |
| Always wait for all voters, and compare logs | Safe in every case, but with one dead server any restart would need an operator. |
| Let any peer that kept running vouch | The first design. A paused or partitioned node 2 keeps running, and on an idle cluster its last observation equals the snapshot. This is the planted bug "a witness that lost contact vouches". |
| Write a durable marker when a witness is lost, and advance the WAL on a timer | Not built. It narrows the gap to the timer's period, at the price of writes on an idle disk and a new file. |
| Compare logs, and let a peer vouch only if it saw the exit or the absent voters were already down | Chosen. |

The comparison is the recovery protocol of Viewstamped Replication, except that the replica keeps its log: after a power
loss on all servers every replica is recovering, and each must count the logs of the others.

A witness cannot be exact. "Both stopped" and "both continued behind a partition, then one was rolled back" look the same
to it. The rule leaves two cases: a partition that closes connections, and an absent voter that returns during a partition.

A witness vouches only after a boot in which the node was verified. Otherwise a second restart would turn a waiting
replica into a trusted one.

## Accepting the risk

A forced recovery would do, but it drops all sessions and leaves one replica, although almost always nothing was rolled
back. So `force` only ends the wait of shards that have a majority. They skip 65,536 terms, because an entry with the same
term and index as one on the absent server would hide the conflict when that server returns.

## Cost

After a power loss on all servers, a majority alone no longer resumes: the test that required it described the same
situation as the rollback, as far as any server can tell. It now runs twice, with the late server and with the command.
