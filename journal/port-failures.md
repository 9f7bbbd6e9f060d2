# Failures on a core.async port

**Replaced in part.** A `close!` now [passes the puts that a shortage refuses](channel-queue.md), and each share of memory has [a reserve](client-memory-holders.md).

## Problem

A core.async port can complete an operation only with a value, and nil or false means "closed". Every
failure of a waiting put or take was passed on as nil. With a server short of heap, a worker that
forwarded with `>!!` lost 1,000 of 1,000 values. Closing a client made `pipe` close its target for every
other client. An `alts!!` that threw left its earlier clauses active, and they swallowed later values.

## A refused put

The put has to wait, and pipelined puts have to keep their order: if put 1 is refused and the shortage
ends, put 2 or a `close!` that is already in flight must not pass it.

| Option | Outcome |
|---|---|
| Park the put on the shard | Stores the value on the node that has no memory for it. |
| Hold the request before admission | Blocks the session's acknowledgements, which end the shortage. |
| One put in flight per channel | One put per round trip. |
| The leader suspends the session's channel until the client resumes it | A new leader does not know of a refusal whose result was released, and admits the next put. |
| Each write names the unanswered put before it | Chosen. The leader needs no state: it looks at the retained result, and answers `NotApplied` if that is a refusal or is gone. |

The others were rejected by these counterexamples, and not built. Only the oldest write is retried,
because each refusal is a log entry, and 8,192 of them a second would fill a disk that is already short.
The same worker now gets true 1,000 times, and all values arrive.

## A failure that waiting cannot cure

These are a closed client, an expired session (the put may have been applied) and an exceeded limit.

| Option | Outcome |
|---|---|
| Complete with the exception as the value | A put looks successful, and `pipe` forwards the exception. |
| Never complete, and report | A thread in `<!!` hangs for ever, and keeps the JVM alive. |
| Put again after an expiry | Can put twice. |
| Find the promise or the `go` state in the callback by reflection | Cannot throw from `alts!!`, and never learns that a local port threw or that the thread was interrupted. |
| Wrap six Vars of core.async | Chosen. |

[alts.md](alts.md) had rejected changing core.async's Vars for the sake of speed. No other option
withdraws a clause when its caller has gone, so correctness decided it. A call without a Lockstep
channel goes to the original function. Code that bypasses the wrappers, as `put!` and `take!` do, gets
the second option: its callback is not called, and the error is reported.

## Outputs of a transducer

They were separate puts, so `offer!` of three outputs on a buffer of two never returned. Returning
after the first would lose the others with the client. `PutAll` adds them in one command.

## Memory and threads

The limit of 512 MiB per client ignored the heap. One counter with a threshold per kind of use lets
parked puts make every watch skip commits, so each of four uses has its own share.

A `ForkJoinPool` adds threads only for waits that it is told of, which excludes a promise, and adds
them without a useful bound: four blocked callbacks deadlocked, and 3,000 blocked watches made 2,352
threads. A monitor now counts the blocked threads. A bound brings the deadlock back at the bound, so a
blocking put or take needs no pool thread, the three kinds of callback have separate pools, and a
callback that waits for a future completes it itself.
