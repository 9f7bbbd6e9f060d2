# Review of channels, watches and memory with new inputs

A model that wrote none of the code did this review, on JDK 17. It wrote the first inputs of each kind from the user
documents, before it read the implementation. Rows marked "code" came from reading it afterwards.

## A failure that becomes nil, false or silence

| Input | Result |
|---|---|
| 2,000 `put!`s, then the client closes | all 2,000 arrive |
| `pipe` of a value that cannot be encoded | reported; the pipe ends, and later values stay in its source |
| `into` and `merge` while their client closes | reported; their result channel closes, as after any exception in a `go` block |
| A `mult` with a tap whose client closes | reported; the `mult` stops, and its source keeps the values |
| `false`, NaN, an array and a pattern, acknowledged in a transaction; 20 equal values with 8 handlers | each handled once |
| `orTimeout` and `completeOnTimeout` on `takeAsync`; `alts!!` against a timeout of 1 ms, 500 values; an interrupted `>!!` | none lost |
| `nack!` into a full sliding or dropping buffer | the value is kept |
| A transducer with one output that cannot be encoded | throws, puts none |
| A handler whose acknowledging transaction aborts; one that returns a failing `swap-async!` | redelivered |
| A handler that returns a failing `future` | acknowledged on return, as documented; left, since waiting would change programs that start one on purpose |
| `partition-all` with a partial batch, then the client closes | the batch is not put; left, as for a core.async channel that is never closed |
| A promise or dropping channel as `:dead-letter` | drops, as its buffer says |
| A client frozen past its session timeout, with `>!!`, `>!`, `<!!`, both kinds of `alts!!`, a consumer and a watch | the puts throw `outcome-unknown`; the others continue |
| A watch that throws an `Error` and interrupts its thread; a record unknown to the watcher; 100 writes each followed by `remove-watch` | no event lost |
| 200 commits of 100 KB through a leader kill, 6 watchers | 200 events each, in 3 of 3 runs |
| Code: the same, with the watcher attaching after the writer | **skipped beyond 4 MiB; fixed.** The leader keeps what the resume buffer drops for disconnected sessions. A larger buffer was rejected: it would be in every replica and snapshot, always. [Confirmations](watch-confirmation.md) later removed that objection |
| Code: `remove-watch` while events wait in the leader's backlog | **its read overtook them, so they were dropped; fixed.** 6 bursts on real processes did not hit the race |
| `alts!` on a client that closes, with core.async 1.6.681 | **stayed blocked; fixed** |
| All six waiting operations, compiled before `lockstep.async` loads, ahead of time, or with core.async 1.10.864-alpha1 | throw |
| The same, compiled with direct linking before `lockstep.async` loads | takes and puts report the error and stay blocked; left, and documented. Nothing is lost, and a port cannot throw into such a caller |

Three behaviours stay, because the released documents promise them and none hides a failure under default settings:
`:max-attempts` without `:dead-letter` discards a value and reports that; a deleted channel behaves as a closed one; and a
failed `take!` or `put!` reports its error instead of calling a callback that has no argument for it.

## What stops a worker

Each input put failing values ahead of 50 valid ones, with one handler.

| Input | Result |
|---|---|
| `StackOverflowError`, `InterruptedException`, a set interrupt flag, a cancelled stage, an exception whose `getMessage` throws, a throw after `ack!` | valid values handled |
| `:on-error` throws; the thread factory fails; the handler closes its consumer | no stall |
| 1,500 failures with a delay of 0; 300 on an unbuffered channel; 3,000 records of an unknown class | valid values handled |
| A dead-letter channel without a taker (local or unbuffered); values of 4 MiB | valid values handled |
| A dead-letter channel that is closed or deleted | reported, values kept |
| A dead-letter channel of another client | **every move failed with `delivery-revoked`; fixed** |
| A dead-letter handle with a transducer, or a string | **every move failed; now refused by `consume`** |
| 20,000 pending `put!`s on the worker's own full channel | all handled |
| A heap shortage, with a new worker, retries, dead letters, forwarding by transaction and by `>!!`, and `alts!!` | all handled; an `alts!!` put waits and then wins |
| `close!` with a transducer's final output, during a shortage | throws at the timeout |
| A handler that allocates 16 GB | reported; no valid value within 12 s, in which 63 attempts failed |
| A handler that always calls `nack!` without a delay | gets the same value forever; left, since FIFO requires it |
| A handler, or `:on-error`, that waits for another full channel | keeps its slot, as back-pressure should; a transaction's error names the channel |

## Memory of a client, with a heap of 128 MiB

| Input | Result |
|---|---|
| Endless `take!`s; takes of 1 MB without an acknowledgement; 3,000 `reset-async!`s of 1 MB | refused |
| Thousands of `deref-async`s and `swap-async!`s of 1 MB with slow callbacks; 50 blocked watches of 1 MB; 1,500 clients opened and closed; `alts!!` on 3,000 channels | bounded |
| 300 values of 1 MB for `:prefetch 300`, `:concurrency 300` or 300 waiting `take!`s | **out of memory; fixed.** Demand had no limit in bytes |
| Held vectors of 20,000 small maps | **out of memory; fixed.** They counted with their encoded size |
| A Var of 0.5 MB, redefined 400 times | **out of memory; fixed.** The bundle cache had a fixed 64 MiB |
| 200 watched atoms that later grow to 1 MB each | **out of memory; [fixed later](watch-confirmation.md).** The review saw no remedy but to end the watch |

## Memory of servers: three, with heaps of 384 MiB

With 120 clients or more, so that gateways forwarded. After each input, all three servers ran and 12 swaps succeeded.

| Clients | Input |
|---|---|
| Frozen | watches of 64 KiB; reads, swaps and exceptions of 1 MB; takes of promised values of 3 MB; up to 3,000 watches each |
| Running | resets of 1 MB, also while a server was frozen for 5 s; puts of 1 MB on a full channel; takes on up to 5,000 channels each; transactions on refs of 1 MB; 900 clients that each sent and read 1 MB once |
| None | 9,000 sockets that sent no valid handshake |

A loop that connected and disconnected left **55,393 closed connections in a server's heap; fixed.** The timeouts of the
preamble and the handshake referenced them. Open connections without a handshake are still bounded only by those timeouts
and the limit on file descriptors.
