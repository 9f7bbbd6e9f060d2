# Moving a key to a pool

**Problem.** With slow commits, a busy key that changes its coordinator costs three commit times per change. The remedy is one owner for related
busy keys, so a key must move without any effect on programs. This entry covers the replicated part, not the choice of keys.

A model had checked moves against claims and backups. The rules for watches, TTLs, scans and `force` were only argued, and most of them changed.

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
planted bugs within 73 seeds each. It missed two others:

| Bug | Outcome |
|---|---|
| A write is mirrored to a stale copy, only between a refresh and its answer | Survived 60 seeds. Replaced by one that omits the full value |
| A refresh ignores the pool's grants | Survived about 300 seeds and `RandomizedShardTest`, probably because a pool coordinates most transactions on its keys. Two tests of `KeyMoveTest` fail with it |
