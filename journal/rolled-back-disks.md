# Rolled-back disks without a witness

**Replaced in part.** [Restart proofs](restart-proofs.md) have replaced the witness. The comparison of logs and the acceptance of the risk stay.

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
| Compare logs, and let a peer vouch if a connection closed after a recent ping, or the absent voters were already down | The second design; it lost writes in about 1 of 2,000 seeds. See below. |
| Compare logs, and let a peer vouch only if it saw the process end | Chosen. |

The comparison is the recovery protocol of Viewstamped Replication, except that the replica keeps its log: after a power
loss on all servers every replica is recovering, and each must count the logs of the others.

### What was wrong with the second design

- "Already down" does not last. Node 0 told node 4 that it could not reach the holders. Node 4 was paused, the holders
  returned, node 0 committed with them, and was rolled back. Node 4 vouched, and led with 423 of 438 entries.
- A close is no exit: a reset followed by a partition looks the same.
- "Recent" failed the other way. A killed JVM closes its sockets after its memory is freed, and a loaded peer reads late.
  A test that restarts one server while another is down stalled in 4 of 18 runs.
- Replicas waited for the end of a learner's log, which no voter had and no election could reach.

### Why the exit must be seen

One peer cannot be available in both of these histories and safe in the third, because it sees the same in each:
a voter is down, and the server (1) loses power and returns; (2) is cut off from the peer, works with the returning
voter, and is rolled back. Excluding (2) takes a promise not to work with that voter until the peer agrees, which stops
a shard in (3): a voter is down, the peer loses power, and the voter returns. That is an ordinary majority, so (1) was given up.
It now needs the absent server, or `force`.

TCP gives evidence without a clock. A socket with no unread data is closed in order, after everything sent; one with
unread data is reset. The ping connection receives pongs, so a kill would reset it now and then. Reports therefore have a
one-way connection. An immediate refusal or restart also counts, for a host that answers but has lost its sockets.

What remains: the last report can be one ping interval (50 ms) old, two failure timeouts in the case of a refusal. A loss needs
a snapshot from within that time before the crash, whose writes the witness did not receive either. A proxy that closes
the connection in order cannot be told from an exit until the next ping arrives.

A witness vouches only after a boot in which the node was verified. Otherwise a second restart would turn a waiting
replica into a trusted one.

## Accepting the risk

A forced recovery would do, but it drops all sessions and leaves one replica, although almost always nothing was rolled
back. So `force` only ends the wait of shards that have a majority. They skip 65,536 terms, because an entry with the same
term and index as one on the absent server would hide the conflict when that server returns.

## Cost

After a power loss on all servers, a majority alone no longer resumes: the test that required it described the same
situation as the rollback, as far as any server can tell. It now runs twice, with the late server and with the command.
