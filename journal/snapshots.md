# Snapshots

**Problem.** A reconciliation must see 50,000 depots at one instant. A transaction stops at 2,048 keys, and a scan mixes states.
The [backup's cut](backup.md) has the right guarantee, but a command drives it, only leaders keep it, and it is raw: decisions and moves are still in outboxes.

## Options

The rejected options were not built.

| Subject | Rejected | Chosen | Why |
|---|---|---|---|
| Driver | The client | The leader of shard 0, over the links between shards | A slow client would prolong the pause, and callers could not share a cut. The driver need not pause: it captures when the last other leader has paused |
| Who keeps a cut | The leader | Every replica, through a logged capture | Clients reach only leaders, so each hand-over would lose all open snapshots, and a returning server causes one per shard. Its commit also proves that no other leader existed |
| Commands in flight | Send the outboxes to their receivers; or overlay them at each read | Exchange only the sent counts, and add each command when it arrives | The links already deliver them exactly once. The keys of such a decision are granted throughout, so the live object just after it is the right one |
| Moved keys | Copy them home | They stay with their owner, and the home redirects | No values travel |
| Copy on write | The checkpoints' rule, by which every write allocates while any capture is open | A generation per slot | Only the first write of a record copies it, and the same test tells which snapshots to charge |
| A dead leader | Pause, and time out | A probe first | Nobody pauses during a failover. A pause times out only if the failure falls between the two rounds |
| Links that restart after `force` | Resolve them as a restore does | Refuse, and retry | They settle by themselves |
| Memory | A fixed pool | The pool plus a quarter of the unused state budget | By estimate, the dispatch job fills 4% of a 4 GiB heap in about 20 s |
| `open-backup` | A second copy of the objects in the file, which the client could read alone | A service in the server's library, which uses the resolver of a restore | The copy doubles the file, and the `backup` command would have to load each shard. Old files would need a conversion. The price is a dependency |

A checkpoint has the ids of the cuts but not their content. Without the ids, a leader that had restarted could not free a cut on its followers.

## Failures

| Finding | Outcome |
|---|---|
| The driver kept one connection per caller. A late copy of the request, through a former gateway, replaced the current one, and the caller waited forever. One simulator seed in 350 showed it | It answers every copy |
| Reading the received count of a link created that link, so a replica differed from one that had restarted | The read creates nothing |

## Figures

One run each, with three servers and the client on three shared cores, 16 shards, and values of about 40 bytes.

| | 2,000 atoms | 2,000,000 atoms |
|---|---|---|
| Opening, median of 21 | 14 ms | 18 ms |
| Opening in a loop, which the rate limit bounds | 149 ms | 138 ms |
| Scan of a snapshot; live scan | 35 to 57 ms; 54 to 200 ms | 2.0 to 2.4 s; 2.2 to 2.8 s |
| `get-value`; `deref` | 0.44 ms; 0.51 ms | 0.46 ms; 0.78 ms |
| `open-backup`, in a heap of 512 MiB | 0.26 s | 4.8 s |
| Scan of a backup; its `get-value` | 9 ms; 17 µs | 1.2 s; 9 µs |

Opening and closing snapshots of the 2,000,000 atoms in a loop, 7 a second, raised the p99 of a lone `swap!` from 15 to 16 ms and from 6 to 12 ms in two
alternating pairs of runs, while the servers were still compiling. An interval that grows with the size of the tables was therefore not added.

`SnapshotProcessTest` took 100 snapshots of 50,000 refs during 17,532 transfers, 344 moves, and the kill and restart of the driver's server. All had the exact total, including the one that was open at the kill.
