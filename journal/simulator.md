# The simulator and the history checkers

## Problem

The guarantees depend on Raft, storage, sessions, transactions and channels together, under faults that real processes
meet too rarely to test. A failure must replay exactly.

## Decisions

**Whole nodes, not cores.** The simulator supplies the event loops, executors, network and disk, and runs `Node.start`
and `ClientCore` unchanged. None of the bugs below is in the Raft core or the transaction ordering alone. They are in
the code between the layers, which a simulation of the cores would have replaced.

**Blocking disk calls on one thread.** Java 17 has no continuations. The options were:

| Option | Outcome |
|---|---|
| A sync takes no time | Nothing can happen between a write and its sync |
| Let the sync take effect later | Rejected: the synced position is shared state, so a correct node would acknowledge early |
| A real thread per simulated thread | Rejected without measuring: a hand-off per event costs more than the event |
| Run other events on top of the syncing task's stack | Chosen, one level deep and only for WAL segments, where no lock is held |

A power loss inside any other storage call unwinds the task with an error.

**Versions, not lists.** Each key holds `(version number, writer id)`. Appending to a list, as Elle does, reveals every
unknown write, but values grow with the history. With numbers, two unknown writes in a row leave a version without a
known writer. The checker bounds those from both sides: no more than the unknown writes of the key, and no fewer than
the observed transactions that must have written it.

**Redelivery needs a fault of the holder.** With faults everywhere, "some fault happened" would excuse every redelivery.
Half of the seeds use the production taker timeout, and in those only a fault of the client, its connections or a clock
counts. Server crashes, pauses and elections do not.

## Bugs found

| # | Where | Bug | Seen as |
|---|---|---|---|
| 1 | `ReplicaState` | Loading a snapshot did not read its final chunk. Damage there surfaced when a peer with a lost disk fetched it, so two of three replicas were lost at once | A repaired node discarded its directory |
| 2 | `ReplicaPlanner` | The surplus replica depended on the member order, which a hand-over changes. Two leaders passed a shard back and forth forever | Term 122 after 30 s without a fault |
| 3 | `Replicator`, `WalCompactor` | A learner fetched snapshots forever when the WAL turned over faster than a fetch and a heartbeat | Never healthy |
| 4 | `ReplicaPlanner` | A learner on a draining node was removed with no node to replace it | A shard stayed at two replicas |
| 5 | `WalSegments` | After a failed manifest write, the node could halt with a message that hid the disk error | A halt with no injected cause |
| 6 | client `Watches` | With several `Watch` and `Unwatch` requests for one name resent after a failover, the client dropped the events that followed the first result | Skipped events |
| 7 | client `Watches` | An abandoned `Watch` that had taken effect started the watch, but the shard never sent it events | A watch stayed behind forever |
| 8 | client `Watches` | After a session expired, a watch reported an unchanged value as a change | A repeated event |

Bugs 1 to 5 were found with a trivial state machine, before the real one existed, each in fewer than 1 of
5,000 seeds. Bugs 6 to 8 failed 11 of the first 3,000 full seeds. No seed has shown a lost or repeated write.

Three failures were errors in the simulator: the client that empties the channels kept a closed channel's log moving;
a client dropped a delivery when only the coordinator's session had expired; and a take that ends on a closed channel
can make the library return a delivery unseen.

## Planted bugs

The first workload missed 6 of 22 planted bugs in 60 seeds each, among them both early acknowledgements and the read
without ReadIndex.

- A read without ReadIndex went unnoticed because a deposed leader holds every reply behind its first uncommitted write.
  It takes a client that only reads, cut off together with the leader.
- An acknowledgement before the sync needs stalled disks and then a power loss on all nodes. That is now one fault.
- Ignoring witnesses is harmless until the other holder of a write is lost too. The simulator now requires the node to
  discard files that a peer has seen past.
- A result revealed before its puts needs a second put right after the reply. Clients now follow up their transactions.
- The sixth change was undone by the code around it, and was rewritten.

All 23 are now caught. The seeds are those of commit db15fcc, counting from 1.

| Planted bug | First failing seed | Caught by |
|---|---|---|
| The WAL is not synced | 1 | An undamaged directory is discarded |
| A follower acknowledges entries before they are synced | 9 | The shard stops: a client has seen lost entries |
| The leader counts its own unsynced entries | 10 | Replicas apply different entries |
| The directory is not synced after a rename | 4 | An undamaged directory is discarded |
| A snapshot is published unsynced | 1 | No progress |
| A vote ignores the candidate's log | 3 | Invariant in Raft |
| A read skips ReadIndex | 16 | A shard answers without a majority |
| A reply leaves before its entry commits | 3 | No progress |
| A deposed leader keeps the state of truncated entries | 3 | Replicas apply different entries |
| A snapshot of uncommitted state is published | 3 | Invariant in Raft |
| A rolled-back disk ignores its witnesses | 9 | The node keeps its rolled-back files |
| A retry gets a new sequence number, and so is not deduplicated | 1 | Exactly-once checker |
| An abandon answers "not applied" for a request that took effect | 4 | Exactly-once checker |
| A read ignores a key that is released to a coordinator | 3 | Linearizability checker |
| A shard does not raise its clock to the final timestamp | 3 | Invariant in the key queues |
| A coordinator accepts values from before Sequence | 5 | Unexpected result |
| A transaction acknowledges a revoked delivery | 264 | One-holder checker |
| A result is revealed before the transaction's puts are applied | 3 | FIFO checker |
| Deliveries are not sent again after a failover | 2 | A delivery is never settled |
| A channel delivers the newest value first | 1 | FIFO checker |
| A new leader grants takers no timeout | 34 | Redelivery checker |
| A snapshot omits the transaction clock | 1 | Replicas have different states |
| Transactions wait in their queues for a dead shard | 33 | Live shards do not answer |

## Runs

No seed failed in these runs. A change to the code or the simulator gives every seed a new execution.

| Code | Seeds | Committed operations | Virtual time | Wall time |
|---|---|---|---|---|
| 1c3643b, before the faults above were added | 12,000 | 6.1 million | 41 h | 391 s on 9 threads |
| db15fcc, seeds 1 to about 30,500, stopped early | 30,471 | 16.4 million | 105 h | 640 s on 8 threads |

Both shared a 32-core machine with a load average of 30 to 140. The goal of 100,000 seeds on one commit has not been
run; at this rate it takes about 35 minutes.

## Found by the first sweep of 142,500 seeds with key locks

- **A deposed coordinator crashed** (1 seed). It had begun an attempt that never committed. Its successor
  reused the attempt id for another transaction, and the participant, whose route was stale, answered the
  old leader with keys that it had not asked for. No wrong result could commit, but the process stopped.
  A report now counts only once the entry that asked for it has committed.
- **The simulator declared quiescence too early** (1 seed). A client that was closing behind a partition
  delivered its requests after the final drain. The wait now includes closing clients; no check changed.

## Found by a sweep of 100,100 seeds with gateways

Seven seeds failed on 6124b7d. The first guess for all four redeliveries was that the taker timeout must grow with the
failure timeout. The traces refuted it for two: their takers expired about 3 and 4 s after the fault, so not by the timeout of 5 s.

| Seeds | Report | Cause | Fix and test |
|---|---|---|---|
| 5261, 24398 | A live taker's value is redelivered | By the times in the traces, the client moved to a gateway whose link to the leader was cut, and 2 s later closed its old connection as unneeded. The leader still had the session on that one | The connection stays until the leader confirms the next attach. `GatewayTest` of the client |
| 9669, 58539 | The same | The clients' gateways had no path to the leader, and did not know yet. In 58539 rerouting took 2.2 failure timeouts of 5.8 s | A session without a gateway gets at least 4 failure timeouts. `TakerTimeoutTest` |
| 15679 | A watch skips 9 versions | The same, for a session timeout of 5.2 s | The same |
| 24630, 57118 | A watch skips 38 and 39 versions | In 24630, more events were in flight at a change of gateway than the resume buffer held. 57118 looks alike, and was not traced | [Confirmed positions](watch-confirmation.md). `WatchTest` |

The fixes give every seed a new execution, so the scripted tests, not these seeds, are the regression tests.
Raising the taker timeout for every session was rejected: a frozen worker behind a gateway that still reports is known to be silent.

On real machines, a reconnection of 400 clients delayed tasks by 1.8 s and revoked a delivery, since the reconnect timeout is 500 ms.
A longer timeout would delay the tasks of every killed worker, and a message before closing would not help after a real reset.
So the timeout now grows with the hosts that are disconnected together, and restarts with each reconnection. That has scripted tests only.

## Sweep of 56ee126

One of 33,000 seeds fails, and is not diagnosed: in 69475, three operations wait on a live shard. On 9823971 a client withdrew
demand forever after its channel was deleted and created again. The loop is gone (18f0a3f), but why its count drifted is not known.

## Sweep of 9945243

One of about 8,300 seeds failed. In 30150, with a failure timeout of 3 s, a shard had no leader for 70 s after a planned reboot while the third server was down.
The only replica that could be elected stepped down twice, and drew waits of 42 and 41 s. `ElectionTimer` doubled its backoff with each term, but reset it only when a follower lost its leader,
so a few hand-overs took it to the maximum for good. With default timeouts that is a wait of 2 to 4 s, also after the target of a hand-over fails.

The backoff is now reset when the term has a leader. A first version reset it to half a failure timeout, and `RaftReplicaTest` then showed a deposed leader that stood again
before its successor's first heartbeat. It is reset to one failure timeout, which is what one clean election left before.

## Sweep of 02c9c12

In seed 41181 a server halted on an invariant: a snapshot listed a block of a topic that its files lacked. Each read of `SegmentFiles` first writes the queued blocks, and a backup's read had met a disk
that was full for 6 ms. The backup passed the error to its client, so the server ran on without the block. Nothing was lost, since the log still had it, but the halt came later and named no cause.
The failure is now kept, so the background writer fails too and the server halts with the disk's error. A retry was rejected, because the failure can also be that of a sync. `SegmentFilesTest` covers it.

## Sweep of a2857ba

| Seed | Report | Cause | Fix and test |
|---|---|---|---|
| 2204 | `force` never plans one shard | A leader's route reached a peer 100 ms after that leader had restarted and exchanged routes with it. Only the named node withdraws a route, and it never saw this one, so the peer counted the shard as reachable for good | A new route goes back to the leader that it names, unless that leader's running process sent it. `PeerConnectionsTest` |
| 42148 | Two transactions wait on live shards | The checker was wrong. A leader that had lost its majority 240 ms earlier coordinated a transaction, and got a grant of a live shard's key. That key is stuck until the shard returns, as the manual says. Seed 69475 above may be the same | The probe lets an operation wait only for a key that a dead shard has proposed and that a server reports as stuck |

A first fix for 2204 sent every new route back. That is simpler, but adds messages to every failover. With its draws `idleShardsShareTimersAndFrames` and `CutPauseTest` failed.
The first exceeds its limit in 2 of 5 other schedules without any change; the second failed in 1 of 30, and was not diagnosed.

In 42148 the leader already knew that its followers were down. It could refuse to coordinate from then on, which would narrow the window, but not close it. That was not built.

The model of `idleShardsShareTimersAndFrames` was wrong. It allowed 256 shards 10,240 more events than one, half an event per heartbeat, but most of that cost is fixed: the shards' heartbeats
are presumably spread over all ticks, and each tick then sends a frame to each peer. In nine schedules, 1, 128, 256 and 384 shards caused 8,500, 16,200 to 19,000, 16,700 to 19,300 and 18,900 to 20,100 events.
The test now applies the old ratio to 384 shards, and allows the last 256 of them only a quarter of an event per heartbeat.

On c740412, 13,801 seeds passed and none failed; on 7b94829, 3,244.
