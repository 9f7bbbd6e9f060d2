# One-way flow in a replica

## Problem

`replica` was one cycle of 22 classes around `ReplicaContext`, an interface of 34 methods whose only implementation forwarded 13 of them to the control loop.
Callers had to remember three calls: `closeEntry` before anything that can end a term, `advance` after each call into Raft, and `finishInput` after each input.
`node` had cycles of 10 and 9 classes. Five classes decided about resources, with six unrelated fractions of `disk-reserve`.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What is the batch? | `OutputBatch` encodes into the loop's reused buffers when an output is added, and calls replicas only at the end of the cycle | Lists of objects that the loop drains after each step, as etcd's `Ready` has. `RaftLog`, votes and tail copies need a record's WAL position at once, and a reply changes its client's credit, which the next input reads. The lists would need a second pass for both. This was argued, not built |
| What is an input? | Overloads of `step` for the data path, and `step(Runnable)` for the rest | A sealed input type, which wraps each client message in a new object |
| Who closes the entry? | `step(Runnable)` does, before every input. Membership changes and the end of a term assert that it is closed | A hook from Raft into the leader, which would call back in the middle of a transition |
| Does a client's message process Raft's output? | No. It cannot change Raft's state | Doing so would resume other clients' waiting inputs inside this client's time slice |
| How does recovery stop a replica? | It sets a request that the step's end takes | A rule such as "an inactive leader or candidate steps down". A diverged follower must forget its leader too, or it keeps acknowledging syncs |
| The context | A concrete class that knows no replica, and `NodeServices` for the shared objects | A smaller interface, which still forwards |
| Resources | `ResourceMonitor` derives one level and one immutable sample, and `WriteAdmission` decides from it | Moving the checks of single requests there too. They read channels and sessions |
| The timer queue | A binary heap of reusable timers, polled at the loop's tick | Agrona's `DeadlineTimerWheel`: a new dependency that maps ids to actions outside the wheel, and does not order the timers of one tick |

Snapshot transfers and backup pauses use the queue. The failure detector and the data connections keep counting ticks, so that a pause of their own process blames no peer.
The rate limits of the recovery guards are one comparison each, and a timer would be longer.

## Results

The largest cycle has 2 classes in `replica`, and 4 in `node`.

`simulate contention --pattern=task --shards=8 --clients=8`, with ten seconds of 5,000 tasks, ran once before and once after the change.
The collections are those of the whole simulator, with a serial young generation of 16 MiB and only the first compiler tier, so they count allocation.

| Per task | Before | After |
|---|---|---|
| Link messages | 5.79 | 5.78 |
| Log entries | 2.10 | 2.09 |
| Log bytes | 587 | 585 |
| Young collections in the run | 194 | 190 |

The estimate of 1,000 fewer lines was wrong: the sources grew by about 380. The forwarding went, but the timer queue, the backoff,
the thresholds and the assertions are new, and the imports between the new packages added about 190 lines.
