# A check of the new data path and of upgrades

A model that wrote none of it read the code of the worker pool, the consumer windows, the client packets, the encoding shortcuts and the upgrade
procedure for counterexamples, and ran each on real processes. Three servers and their clients shared three cores with other work, so no time
below is a measurement of speed.

## Bugs

| Bug | Cause | Fix | Test |
|---|---|---|---|
| `take-batch!` of 200 values of 500 KB exhausted a client's heap of 128 MiB | A value was charged to the budget only when it was decoded, and a batch decoded all that had arrived | Values are charged as they arrive. Decoding stops at a full budget, and the rest goes back. The next batch asks only for as many as fit, or each would fetch and return the whole backlog | `ClientHeapTest` |
| A consumer could wait for good on a deleted channel. Found by reading | The shard resends the notice of a deletion until a `CancelDemand` follows it. The takes of the same client can send one for another reason, and the notice can be lost with the leader | Each window is set again after a reattachment, which costs one command per window | `DeliveryWindowTest` |
| `adopt` of the previous release rewrote a finalized directory | Only a server read the promise | `adopt` reads it first | `UpgradeProcessTest` |
| `node add` of a server of the previous release waited 30 s after `finalize`, and blamed the cluster name | It did not compare versions | It refuses at once | `UpgradeProcessTest` |

## What held

| Area | Tried |
|---|---|
| Windows | 72 combinations of concurrency, backlog, a handler's own acknowledgement, and a close, deletion or recreation, with two consumers. Ordering keys with early values, attempts limits, timeouts, a promise channel, blocked handlers, and FIFO order with mixed sizes and a full budget. Four idle consumers got 67 to 132 of 400 values |
| Batch takes | An interrupt every 2 ms lost and reordered none of 400 values |
| Packets | 388 frames, two thirds of them with changed bytes, ended only their own connections. `ForwardedClientTest` now covers the packets that wait behind a paused leader |
| Encoding | Arrays, dates and lists that changed after their take, also in metadata; redefined Vars and records; dynamic bindings |
| Sandbox | Local refs with `ensure`, `commute`, validators and watches, also after an abort. Twelve kinds of value were alike from `RecentWrites` and from their bytes |
| Threads | One endless function delayed some probes by 953 ms, and three quarters of 64 by at most 38 ms. 32 endless or allocating functions at once failed alone, and no server exited |
| One core and TLS | Under load, a freeze of one server for 4 s and SIGTERM to another delayed a `swap!` by at most 293 ms, and lost no task |
| Recorded histories | With faults and moves of keys, no promise was broken in 23,418 operations before the fixes, nor after them in 33,386 direct ones and 59,436 through gateways with `event-loop-count=1` |
| Upgrades | Under load: a rolling upgrade with a rollback during `finalize`, then `node add`. No client got an error. Then `adopt`, `force`, and restores of backups from both sides on both releases |
| Release 0.3.0 | Servers, clients and commands refuse each other with the versions. Three servers that were killed under load opened with all 35,500 acknowledged tasks, each done once |

## Observations

- A handler's own acknowledgement fetches the next value. So a put on an unbuffered channel can succeed while no handler is free, and a sliding
  buffer keeps such a value. The manual now says so.
- `take-batch!` costs time for each take that it starts, even if one value is ready: about 20 ms per call at 4,096, against 7 ms at 1.
- On a promise channel it returns `max-count` copies.
- The simulator finds two planted bugs of windows at its third seed. It does not send `ReturnUnseen` on channels, and its windows close within seconds, so
  a window that is never refilled probably passes it.
- In one of two runs, 14 of 400 clients that reconnected together lost their deliveries. That run shared its cores with several other clusters, and its cause was not examined.

Not tried: a disk that is slow but not stalled, a change of locale, a backup's pause with a disconnecting client on real processes, and the CPU time of a warm idle cluster.
