# Topics under faults

A model that wrote none of the code checked the rules of [topics](../docs/topics.md) on three server processes, with heaps of 256 to 512 MiB and `failure-timeout-ms=1000`.
Servers and clients shared 3 cores of an overloaded machine, and ran with the C1 compiler only, so the rates are no benchmark. Each figure is from one run.

## What held

| Check | Result |
|---|---|
| 12 threads of 3 clients put in transactions on shared keys (captured, handle and computed), and 8 alternate plain and transactional puts. Faults: two kills, two freezes, an emptied disk, a closed taker, and a kill of all servers without host markers | In runs of 27,900 and 111,162 values, four subscriptions (transactional, `consume`, `alts!` with `nack!`, and stopped) got each value once and in key order. No two handlers of one key overlapped, and no producer got an error |
| Pipelined plain puts on keys that other clients' transactions hold, with a freeze and a kill | 45,566 values in order |
| 867 MiB on heaps of 256 MiB, with a stopped subscriber, a blocked key and a rebuild | No error before the budget. Its refusal named the subscription, other writes continued, and puts resumed after the catch-up of 25,321 values in 38 s |
| `disk-quota`, `adopt`, backup and restore with a held value, a killed taker process | No value lost or repeated |
| `force` from one replica with a deleted file | `:lockstep/lagged` with 2,088, and the other 3,912 of 6,000 after `seek!` |
| Equal keys of different classes, `seek!`, `unsubscribe!`, retention, dead letters, bad options | As documented |

## What failed

| Finding | Cause | Change |
|---|---|---|
| One take left all servers short of heap for good, and shards lost replicas (128 partitions of 1 MB values) | A window was never freed. Each subscriber that stopped with a backlog also kept up to 8 MiB | An idle window drops the values after its last delivery, and reads them again. The shortage now ends, but still occurred during the catch-up, until [refills got a budget](topics.md#the-heap-during-a-catch-up) |
| With truncated files, a backup failed all 8 attempts, and a subscriber got 6,132 of 12,000 values in 60 s | A read repaired only the 256 KiB that it met, and a backup restarted at each damaged block | A repair continues through its file and starts a scrub, and a backup waits for it. With other damage on each of three servers, the backup took 56 s and one restart |
| Handled, missed and retained values added up to 10,001 of 10,000 | A transaction that had claimed its delivery committed after `:max-bytes` had deleted the window | Its acknowledgement lowers the count |
| `get-stats` after a seek to an instant reported 6,000 for 3,000 | The seek had found only the segment | Statistics wait for it |
| `force` said "nothing to force" for a block that no replica had | It recovers only shards without a majority | [`drop-lost-blocks`](topics.md#a-lost-block) |

The first idea for idle windows needed no new state: every value from the head of the channel's queue on is undelivered. With few keys that queue is empty,
because all values are blocked or were unblocked, so a window records its highest delivered id instead. 64 simulator seeds passed with an idle timeout of 0.

A missing file on a follower is still found only when the scrub reaches it, and `status` says `healthy` until then.

## After the budget of windows and the pacing of reads

The same setup, one run each.

| Check | Result |
|---|---|
| The first check above with aborted transactions, and also a server cut off from all, one cut off from its peers, and one cut link | Four subscriptions got each of 102,224 values once and in key order, and no aborted put. No two handlers of one key overlapped, and no producer got an error |
| In that run, 24 seeks to `:earliest`, `:latest` and instants, with 2,400 takes and polls | Each key continued within the bounds of its commits at that time, without a gap. No delivery stayed held |
| In that run, a topic with `:max-bytes` | A slow reader got `:lockstep/lagged` 21 times, and no silent gap. A stopped one missed 26,810 and got 175 of 26,985 |
| A block damaged on two servers, with the third stopped | The dry run named the stopped server, whose return repaired both |
| A block damaged on all, and `drop-lost-blocks` after a kill of the leader | The subscription reported 1,845, exactly the values that it never got. A rebuild and a backup then succeeded |

| Finding | State |
|---|---|
| `status` named a lost block only after about 20 s, and until then `drop-lost-blocks` found nothing | Each attempt at a repair waits 8 failure timeouts, and may ask the same server again. Not changed |
| The test of `drop-lost-blocks` passes if requests for a lost block keep deleted files, and its state is too small to need the urgent checkpoint | `ReplicaSegmentsTest` now fails without either rule |
| With heaps of 256 MiB, a restarted server ran short of heap and a write failed, in one of two runs of `bench dispatch --backlog-mib` | [Since fixed](bugs/loading-follower-caches-its-log.md). Their `max-state-size` is 51 MiB. The guess was a follower's unsynced and cached entries, which no heap limit bounds, but two restarts under puts alone peaked at 9 and 15 MiB. The cause was unknown then |
| After a `force` from a survivor that ever had a damaged topic file, the simulator checked no topic | Only completeness needs that exemption. Duplicates, order and foreign values are now checked, unless the `force` may have lost writes. None of 101 ordinary seeds reached that case. With a temporary fault that damages a topic file before a `force` in each run, 28 of 80 did, 9 of them with a reported gap, and all passed |

Not tried: a real power loss, a lost shard beside live ones, and `drop-lost-blocks` during a backup.
