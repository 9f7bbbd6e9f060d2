# Moving a key to a pool

**Problem.** With slow commits, a busy key that changes its coordinator costs three commit times per change. The remedy is one owner for related
busy keys, so a key must move without any effect on programs. This entry covers the replicated part, not the choice of keys.

A model of the protocol had checked moves against claims and backups. The rules for watches, TTLs, scans and `force` were only argued, and most of them changed.

| Subject | First design | Chosen | Why |
|---|---|---|---|
| Reads at the home | Redirect the client | The home refreshes its copy; the redirect is only a hint | A read must follow its client's watch events, which come from the home. It also needed no change of the client. It costs three commits, shared by all reads of that round trip |
| Scans | The client reads each moved name | The same refresh | One mechanism for reads, scans and watches |
| `Refresh` | A repeated message | A link command | A late copy that ends the mirroring could overtake the one that starts it |
| TTLs | The pool returns the key | The TTL runs at the pool | The expiry code works there unchanged, and its deletion is mirrored like any write |
| Put keys | They move | They stay | The channel's home must grant room anyway, and attempts of one coordinator share that grant. Routing alone gives them one coordinator |
| Restore | Copy every adopted key home | Keep the moves, and reconcile as after `force` | The command holds one shard at a time, so the copy needed a third pass. Reconciling also opens the backup of one unchosen shard |
| `force` | The side that was not forced prevails | The home decides by move ids | See below |

## Counterexamples

| Case | Rule |
|---|---|
| A `Return` is in the outbox when the link restarts, and no entry is lost. Neither list has the key, so the home's old copy wins | The restarted link repeats it |
| The home has applied that `Return`, and has moved the key to the same pool again. The repeated one would undo writes | Each move has an id |
| Home and pool are both forced, and the key has since moved to a third shard. "The home prevails" drops the writes of a shard that lost nothing | A move id above all that the home remembers is a forgotten move, and the highest wins. The home confirms keys only after every pool has reported |
| `force` only ends a wait, so sessions and watches stay, but the restart drops the mirrored writes in the outbox | Mirrors are repeated too, with a version. A watch skips only if entries were lost |
| A replayed decision of a forgotten claim arrives after the key's return | An update of a key that still has such a claim waits |
| A pool loses its majority. Until the failure timeout it counts as reachable, and gets a busy key of a live shard | A move starts with an offer, which the receiver answers only with a majority |

The first five came from reasoning, before the tests ran. The simulator found the last one. A wrong guess had hidden it: the random moves were
paused during that outage, as if only they could cause it, until the planner did the same.

## Costs

| Cost | Figure |
|---|---|
| Ownership checks | 12 of 2,012 CPU samples in `lockstep.shard`, in one run of `simulate contention --pattern task` at 30,000/s with 5 ms commits, on a busy machine |
| `force` | Each shard restarts its links to 8 pools at once, not on demand, and serves no object until they answer |

Not measured: the latency of a read at the home on real processes, and the cost of mirrors under load.

## Tests

`ForcedEpochTest` forces random shards while keys move, with and without lost entries, and checks owners and watches. The simulator found 13
planted bugs within 73 seeds each. These are not in the list:

| Bug | Outcome |
|---|---|
| A write is mirrored to a stale copy, only between a refresh and its answer | Survived 60 seeds. Replaced by one that omits the full value |
| A refresh ignores the pool's grants | Survived about 300 seeds and `RandomizedShardTest`, probably because a pool coordinates most transactions on its keys. Two tests of `KeyMoveTest` fail with it |
| A forced home serves before the pools report | Found at first. After topics had changed what each seed draws, it survived a search of 12 minutes on 24 threads, and left the list. At least four cases of `RecoveredMoveTest` fail with it. It is back: `force` is now aimed at a home whose survivor missed moves, and `ReturnChecker` follows each key's last move |

## Independent check on real processes

A model that wrote none of this code recorded the calls of three client processes, with a generator and a checker that share no code with the
harness. A further process kept moving their keys. The checker covers exactly-once writes, strict serializability, watches, scans, validators,
TTLs, deletion, `resolve-outcome`, and the order of asynchronous swaps and of puts. No run broke a promise.

| Servers, shards | Clients | Operations | Moves to pools | Faults |
|---|---|---|---|---|
| 3, 16 | Direct, 2 runs | 217,950 | 3,118 | 42 |
| 3, 16 | Through gateways, 2 runs | 200,215 | 4,109 | 37 |
| 5, 16 | Through gateways; overlapping faults | 32,301 | 52 | 28 |
| 5, 12 | Direct; overlapping faults, lost majorities, no channels | 22,220 | 1,028 | 46 |
| 3, 4 | Direct; values of up to 1.5 MiB, no channels | 18,660 | 1,350 | 13 |

The run with 52 moves proves little: its mover opened a connection per request, which probably overloaded the fault proxy.
With a planted bug, in which a pool does not mirror a watched key that it adopts, the same check failed in a run of 10 s.

Transfers among 24 refs, 12 of them watched, ran with that mover in these cases:

| Case | Result |
|---|---|
| 5 restores: 4 of backups under load, 1 of a backup of a restored cluster | Total, acknowledged writes, validators and scans are right |
| 4 times `force` after the loss of 2 of 5 disks | The total changed once, when the survivor had been frozen, as `force` warns. Each round with a gap in a watch reported a skip |
| 3 times `force --allow-empty` after the loss of 3 of 5 | Later transfers keep the total, so no key has two owners. Neither `force` case shows what was lost, because the load continued |
| A rolling restart, and 8,455 moves | No failed call but by the validator, and no skip. All keys had returned 16 s after the last move, and the heap of one server had no entry for any |

| Finding | Outcome |
|---|---|
| A read that waits for a lost pool timed out with a message that blamed its healthy home | The message lists the shards without a leader |
| The manual said that a key keeps the pool's value if only its home loses entries. If the home loses an acknowledged `Return`, it falls back to a copy that can be as old as the move | Fixed by [retained returns](#retained-returns) |
| A `deref` just after a `swap-async!` saw it in 300 of 300 calls at the home, and in 29 on a moved key | Nothing promised that order. The guarantees now exclude it |
| `checkNoAborts` excuses every abort of a shard that has ever moved a key | Unchanged. Excusing only those before the shard's next execution failed 2 of 8 Zipf runs, probably on waiters that abort later |

From reading, and not reproduced: a `Copy` ignores shortages and congestion, so a scan of many keys that have grown to megabytes at their pool
can double their memory. In one attempt with 70 keys of 4 MB, all but 5 returned home before they had grown.

## A key that grows in its pool

A read sends a `Copy` to the home whatever its memory, so keys that had grown to megabytes in a pool could double their memory in one scan.
Refusing the copy would fail reads in a shortage. Instead a key above 128 KiB returns at the next tick, which bounds what the home has not counted.

## Retained returns

**Problem.** A forced home that lacked an acknowledged `Return` continued from its copy, which can be as old as the move. A replica that was
milliseconds behind could so lose hours of writes that a healthy pool had acknowledged. The home needs no new rule: it already accepts a repeated `Return` by its move id.
The question is how long the pool keeps one.

| Option | Outcome |
|---|---|
| For good | Rejected. The state grows with every key that was ever busy |
| For some time, or up to some size | Rejected. A replica can be down for longer, and one large value displaces all others |
| Refresh the home's copy every few seconds | Rejected. It bounds the loss and does not remove it, and costs two commands per key and interval |
| Until all replicas of the home have synced it. While one is down and 8 MiB are retained, keys stay at the pool | Chosen |
| Also keep the newest 512 KiB after that | Chosen. `force` can choose a quarantine or a replaced replica, and a pool with few returns sends no query at all |

No bounded state covers a copy of any age. For one that lacks a released return, the home logs the keys that fall back.
