# A restore with another shard count

The [shard count](shard-count.md) was fixed for a cluster's life, so a team that outgrew it had to copy its data with its own program, which loses
validators, delivery counts and the positions of subscriptions.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where | In the command, on `ShardState`s. Servers receive ordinary seeds | Replaying the content as client requests, which cannot set a delivery count or an offset. Splitting a live shard, which needs a versioned shard map in every route |
| Memory | A shard has one range of hashes. So one pass over the old shards, in order, completes the new ones in order | Reading each old shard once for each new one, which is quadratic from 1 to 1,024 |
| Moved keys | `BackupResolver` returns them to their homes, by the rules of a forced recovery with pools that report no key. Every restore does that now, and `open-backup` uses it | Leaving it to the restored cluster, as before. A pool's number means nothing with another count |
| Ids of values | Dense, in their old order. The marks of feeds and the arrival times are mapped with them | Adding an offset for each old shard. After a `force` ids start at the base of an epoch, and the sum of such offsets passes the next epoch's base |
| Clocks | Each new shard starts at 2^40 ms, and every due time and arrival time is shifted | The highest old clock, which takes another pass |
| Segments | New ids. Each block gets its id and checksum replaced on its way, and keeps its position | Rewriting partitions. Their names do not depend on the shard count, so each moves whole |
| Capacity check | A pass without uploads measures each new shard | Dividing the old sizes, which one large channel defeats |

## Cost

A generated backup of 64 shards had 2,000,000 atoms of about 330 bytes and a channel of 500,000 values. The command had a heap of 160 MiB, and shared three cores of a busy machine with its one server. These are single runs.

| Backup | New shards | CPU time of the command | Wall time |
|---|---|---|---|
| Whole | 64 | 14 s | 19 s |
| Whole | 16 | 33 s | 38 s |
| Whole | 256 | 33 s | Not comparable: tests ran on the same cores |
| A tenth | 16 | 4.3 s | 6.3 s |

With 16 shards, a quarter of the CPU time inflated the file, which each pass reads twice. A quarter copied the content, and a quarter was on the JVM's own threads.

## Wrong guesses

- Arrival times were assumed to rise with ids. In a merged shard they start again with each old shard, and a later merge of ranges made old values look new. Ranges now merge only in rising order.
- `Resharder` was first in `shard.state`. `ArchitectureTest` refused that, rightly: replicated state must not derive an owner from a name.

## Checks

`ResharderTest` drains random states before and after, and compares all that a client could see. It also fails when `ShardState` gets a table that nobody has decided on.
Six in ten restores of the simulator draw a new shard count. `BackupUnderLoadTest` audits a backup of 64 shards, taken under dispatch load, as 64, 16 and 256.

An independent trial backed up three server processes with 64 shards under TLS, at scale 0.1 and 300 tasks/s, while keys moved. The 205,304 objects came with topics, TTLs,
validators, a grant and a quota. It was restored as 16, after a killed restore as 256, and as 256. Both times:

| Check | Result |
|---|---|
| Objects | All equal those of `open-backup`, and the totals of depots and accounts hold |
| Tasks | Each of the ids 0 to 50,049 is pending or has one event. The drivers' versions and the parcels' charges agree with the events |
| Subscriptions | Each gets exactly its unacknowledged values, in the order of their keys. A lagged one reports the same count |
| Channels, validators, the grant and the quota | Unchanged |
| TTLs, with 256 shards only | Those with about 378 s left ended 378 to 385 s after the restore |

A forced cluster of 6 shards was restored as 1, then 300, then 7, with puts and held values at each step. No value was lost or reordered.
A backup that overlaps a `force` was not tried.
