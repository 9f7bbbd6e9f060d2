# An independent check of replication and failure handling

## Problem

Held acknowledgements, deferred entries, reused socket buffers, speculative runs, the replacement of hung disks and the warm-up of cold servers
had been tested only by their authors. All runs below shared three cores of a busy machine, so their times show only that something ends.

## Findings

| Finding | Outcome |
|---|---|
| With a hung disk, a server had not exited 45 s after SIGTERM. It waited for the thread that syncs, although the manual promises 30 s | The shutdown ends after 29 s. `ServerShutdownTest` |
| `SteadinessTest.warmsARestartedServerInShortTurns` passed without its fix. A process that was blocked in a sync counted as running, so it was charged for the calls of other servers. `simulate contention` had the same defect if calls cost CPU time | Fixed in the scheduler. For 4 seeds the slowest call takes 0.3 to 0.6 s with the short turns, and 3.2 to 4.3 s without |
| The slow disk of `SteadinessTest` depended on the draws | [A fixed delay](steady-placement.md#a-test-at-the-limit-of-slowness) |
| A speculative run guesses the predicted keys too. A body that loops while two refs are equal therefore ran to its limit: 6 of 100 calls took over 0.2 s, at most 0.46 s, and all results were right | Unchanged. Such failures end the speculation for 64 calls |
| A server that root starts at nice 15 raises C2 to 10 | Unchanged |
| A cold server that returns a shard logs `that evens out the load` | Unchanged |

## Replication

Reading found no way to acknowledge an entry that is not durable. A follower appended the entry before any later vote, so an acknowledgement that outlives a truncation is only a delayed one.
`ReplicationScheduleTest` runs 1,500 schedules without a tick, and requires that the commit index is exactly what a majority has synced. It fails if a follower acknowledges before its sync,
if a new connection does not repeat the acknowledgement, or if an empty pipeline does not send the deferred entry. It does not notice a read round that leaves that entry deferred.

## Real processes

| Scenario | Result |
|---|---|
| Five recorded histories with key moves: direct, through gateways, with 5 servers and overlapping faults, and with large values. The last two ran on ccb07bfb | 623,792 operations, 5,442 moves and 109 faults broke no promise |
| Transfers with a computed name, a random number and a put, through two kills and two freezes | Each of 14,954 took effect once, with the number that it returned |
| The planner's disk hangs for 42 s, on 4 servers | Its replicas were rebuilt, `/livez` failed after 30 s, and its replicas and leaders returned. The slowest swap took 55 ms |
| Syncs of 50 ms on one server | It was slow after 0.8 s. The simulator needs 3 s or more for that delay |
| One of three zones freezes, and returns with one empty disk; then all 6 servers are killed | The slowest swap at the freeze took 317 ms. Replicas and leaders spread again, and every count was exact. `status --wait-healthy-s` does not wait for servers without replicas that are still starting |
| `deploy/lockstep-pod` with new, swapped and stale addresses, and an empty volume | Healthy after each step |
| A rolling restart at 3,000 tasks a second, which saturated the cores | It ended, with an exact audit and 49 hand-overs. 8,390 of 441,940 tasks were late, so it does not test the warm-up's gain |
| Dispatch and 100 MiB of events over TLS, with a frozen server and a frozen worker | Exact audit, in overload throughout. A first run beside the simulator had not drained when it was stopped after 200 s |
| A server that is not root; the same without `renice` | C2 has nice 10; one line in the log, and a normal start |

Not tested: a disk that hangs in the kernel (the delays were in `fsync` of the C library) and speculative runs with permissions.

## Changed tests

- `DispatchCostTest` fixes the cycle at 0.7 ms, which is now only the longest deadline. It bounds the costs of a busy server, and would miss worse batching in shorter cycles.
- `HotKeyTest` expects 102 runs where it expected 53, because the cache that saved them is gone. The count is still exact.
- `KeyLoadTrackerTest`, `SessionTest` and the changed tests of restart proofs, returns, repeated runs and the planner are as strict as before.

## Wrong guess

Terms that rose from 6 to 741 in an outage looked like repeated elections. A restarted replica skips a random number of terms on purpose.
