# Small limits in the simulator

K637 to K640 and K648 survived the simulator, because no load reached a limit. Seeds from 1,000,000,000 on now scale the limits down.
The earlier seeds draw no further random number, so they run as before.

- The server's limits are one record, `QueueLimits`. It travels in `MemoryBudget`, which the gateway, the replicas and the leaders already had.
  The client's are `WindowLimits`. A static field was no option, since many simulations share a JVM.
- One divisor scales all sizes, so that their ratios stay. A free draw of each limit would report contradictions that no server has.
- A range of seeds won over an option of `simulate`, because a seed alone then still identifies a run.

## What is not scaled

Batches and chunks, of 16 KiB to 1 MiB, are constants in a dozen classes. So the socket's limit is the scaled one plus the largest batch, and no frame comes near it.
The checks that find K637 and K638 are on each entry and each message between shards instead. The queues of connections and loops keep their sizes too,
because a bound below the window of a snapshot would close every transfer.

## Wrong guesses

- A small request window beside the unscaled credit for parked requests hung a client with 64 subscriptions: their waits filled the window.
  The product's constants exclude that. So the window has 128 requests, above what the workload parks, and the heap scenario keeps the full window.
- The first bound on the heap used the server's own sample. That includes cached and unsynced entries, and reached 155% of the limit without a bug.
  The bound of 125% now applies to the replicated state, and the sample must stay below the ceiling.
- Time is not scaled. Unpaced puts filled a state of 1.4 MiB within a few samples, and took it to 121%. Paced ones reached 116%.

Small heaps have a scenario of their own, because the usual workload treats a refusal as a violation.
