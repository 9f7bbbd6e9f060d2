# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. It describes the code of its time,
and the [manual](../README.md#documentation) describes the present. An entry that a later decision has replaced says so at its top.

## Current decisions

| Subsystem | Entries |
|---|---|
| Replication | [Our own Raft](own-raft.md), [outcomes instead of calls](replication-form.md), [values as deltas](value-deltas.md), [the steps of a replica](replica-steps.md) |
| Storage | [The WAL](wal.md), [topics](topics.md), [their coordination](topic-coordination.md), [early deletion](early-deletion.md), [version numbers](versions.md), [frozen old formats](frozen-old-formats.md) |
| Restarts | [Restart proofs](restart-proofs.md), [the comparison of logs](rolled-back-disks.md), [servers that answer](answering-servers.md), [the time of a restart](restart-time.md) |
| Recovery | [Backup and restore](backup.md), [another shard count](resharding.md), [epochs and moving disks](forced-recovery.md), [`force` is final](final-force.md), [the lineage of a forced history](force-lineage.md), [fillers for lost blocks](lost-block-fillers.md) |
| Placement | [No metadata group](placement.md), [one controller and one transfer budget](steady-placement.md), [cold servers](cold-servers.md), [separate machines](separate-machines.md), [the shard count](shard-count.md) |
| Network | [Gateways](data-path.md), [cycles on a pool of threads](loop-pool.md), [fewer turns in a cycle](turns-per-cycle.md), [packets, runs and delivery windows](client-messages.md), [mutual TLS](tls.md) |
| Shard state | [Bytes or objects](state-form.md), [the structure of a leader](leader-structure.md), [scans and expiry](scans-and-expiry.md), [snapshots](snapshots.md), [watch events](watch-confirmation.md) |
| Transactions | [Sequencing](sequencing.md), [moving keys](key-moves.md), [routing to pools](key-routing.md), [retries in an outage](outage-retries.md), [key prediction](key-prediction.md), [turns on a full channel](turns-for-transactional-puts.md) |
| Channels in a shard | [The state machine](channels.md), [retry delays](retry-delays.md), [delays, ordering keys and fencing](work-queue.md), [positions of reservations](positions-of-reservations.md) |
| Channels in a client | [One queue per channel](channel-queue.md), [takes and `alts!`](takes-end-with-an-answer.md), [deliveries and consumers](delivery-identity.md), [transducers](stateless-transducers.md), [failures on a port](port-failures.md), [isolating a crash](crash-isolation.md) |
| Client | [Sessions](client-sessions.md), [admission of handlers](client-run-queue.md), [saturated clients](saturated-clients.md), [the runs of 0.4.0](figures-0.4.md), [reads after asynchronous swaps](reads-after-asynchronous-swaps.md), [the order of a thread's calls](order-of-a-threads-calls.md), [a refused client](refused-client.md), [memory per holder](client-memory-holders.md) |
| Function shipping | [Bytecode](function-shipping.md), [libraries](libraries.md), [time zone and locale](caller-locale.md), [classes of stored values](stored-classes.md), [classes of stored code](stored-code-classes.md) |
| Sandbox | [Stopping a function](sandbox.md), [repeatable runs](repeatable-runs.md), [allocation checks](allocation-without-the-watchdog.md) |
| Values | [The codec](value-codec.md), [record constructors](record-constructors.md) |
| Limits | [A full disk or heap](resource-exhaustion.md), [the memory budget](memory-budget.md), [overload](overload.md), [permissions and quotas](permissions.md) |
| Monitoring | [The status page](status-page.md), [finding and repairing](finding-and-repairing.md) |
| Tests and benchmarks | [The simulator](simulator.md), [its speed](simulator-speed.md), [its small limits](small-limits-in-the-simulator.md), [an operator's commands in it](simulated-operator-commands.md), [slow networks, phases and thread times](benchmark-time-accounting.md), [tests of costs and races](cost-and-race-tests.md), [a check of replication and failure handling](replication-check.md), [the baseline](baseline.md), [build time](build-time.md) |

## Measurements and reviews

| Subject | Entries |
|---|---|
| The dispatch job | [Where the time goes](where-the-time-goes.md), [the cost of the fixes of 0.5](cost-of-fixes-0.5.md), [tail latency](tail-latency.md), [failover](failover.md), [scaling](scaling.md), [ten times the load](scale.md) |
| CPU time | [Clients](client-cost.md), [their hand-offs and batch operations](client-hand-offs.md), [transactions](transaction-cost.md), [ordering across shards](link-cost.md), [what is left in the shards](batch-cost.md), [evaluating and applying](evaluation-cost.md), [codecs, functions and followers](codec-cost.md), [parallel evaluation and runs of swaps](parallel-evaluation.md) |
| Other workloads | [Every feature](breadth.md), [other systems](peers.md) |
| Reviews, all by models | [Design](design-review.md), [promises](promise-audit.md), [the data path](data-path-check.md), [platform assumptions](assumptions.md), [idiomatic programs](idiomatic-programs.md), [a new user's trial](new-user-trial.md), [topics under faults](topic-check.md), and new inputs for [channels](input-review-channels.md) and [values](input-review-values.md) |

## Replaced decisions

| Entry | Replaced by |
|---|---|
| [Timestamp order](transaction-ordering.md), and then [locks](hot-keys.md) | [Sequencing](sequencing.md) |
| [The first design of `alts!`](alts.md) | [Takes end with an answer](takes-end-with-an-answer.md) |
| The fixed threads, pacing and spinning of [gateways and cycles](data-path.md) | [Cycles on a pool of threads](loop-pool.md) |
| Keys that follow a heavier key, in [sequencing](sequencing.md) and [the cost of transactions](transaction-cost.md); learned names, in [hot keys](hot-keys.md) | [Routing to pools](key-routing.md), and [moving keys](key-moves.md) |
| [Pacing each loop](wake-ups.md), and [merging frames on a slow network](slow-networks.md) | [Gateways and cycles](data-path.md) |
| The first deadline of [a cycle](loop-pool.md) | [Fewer turns in a cycle](turns-per-cycle.md) |
| The overfill of a buffer by a transaction, in [channels](channels.md) | [Turns on a full channel](turns-for-transactional-puts.md) |
| A connection to every replica, in [the client's sessions](client-sessions.md) | [Gateways](data-path.md), and [one queue per channel](channel-queue.md) |
| The search for deliveries, in [key prediction](key-prediction.md) | [Deliveries and consumers](delivery-identity.md) |
| The order of `close!` and the shares of memory, in [failures on a port](port-failures.md) | [One queue per channel](channel-queue.md), and [memory per holder](client-memory-holders.md) |
| The witness of [rolled-back disks](rolled-back-disks.md) | [Restart proofs](restart-proofs.md) |
| Returning to a history that was given up, in [forced recovery](forced-recovery.md) | [`force` is final](final-force.md) |
| [The figures](figures-0.1.md) and [the scaling](figures-0.1-scaling.md) of release 0.1, [the figures of 0.3](figures-0.3.md), and [those from the development of 0.4](figures-before-0.4.md) | [Performance](../docs/performance.md) |

## Single bugs

[bugs/](bugs) has a note on each bug, with its cause, its fix and its test. Entries refer to a note by the number in its file name, such as k52, and a few numbers have two notes.
The [known issues](../docs/known-issues.md) list the bugs that are open.
