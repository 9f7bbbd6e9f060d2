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
| `open-backup` | A second copy of the objects in the file, which the client could read alone | A service in the server's library, which uses the resolver of a restore | The copy doubles the file, and the `backup` command would have to load each shard. Old files would need a conversion. The price is a dependency, except in a checkout or an archive, where the client loads that library itself |
| One principal fills a limit | A fixed share per principal | Evict at the probe, from one that holds twice as much | A lone principal can still use all of it |

A checkpoint has the ids of the cuts but not their content. Without the ids, a leader that had restarted could not free a cut on its followers.

## Failures

| Finding | Outcome |
|---|---|
| The driver kept one connection per caller. A late copy of the request, through a former gateway, replaced the current one, and the caller waited forever. One simulator seed in 350 showed it | It answers every copy |
| Reading the received count of a link created that link, so a replica differed from one that had restarted | The read creates nothing |
| One principal could hold all 256 cuts, the pool or all waiting callers, and so deny snapshots to the others | Eviction, and one waiting caller for each further principal |
| A shard that evicted its part of a cut left the other parts in the pool, so its next excess dropped a healthy cut. It also dropped only one cut per tick | All shards drop the cut. A tick frees the shard's proportion of the excess |
| With a pool of 4%, all pools no longer fitted in 1 GiB | It is 1%, taken from the watch events |
| The simulator accepted any lost snapshot | A loss needs an elapsed TTL, a clock fault, or a leader that has loaded its state since. A planted bug, in which one close drops all cuts, is found at seed 2 |
| The simulator compared the replicas while a leader had an entry open, which it had started after reporting an idle state | The final wait also reads the state machines themselves |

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

## Independent tests

One run each, on server processes that shared three cores with their clients, unless noted.

| Test | Result |
|---|---|
| Seven concurrent callers during transfers among 50,000 refs, moves, creations with deletions, and TTLs. Four freezes and two kills of shard 0's leader, a rebuild, a restart of all servers, and `force`. Each snapshot had to have the exact total, or else the writes acknowledged before the call, none begun after it, and equal results on each read | In two runs, before and after the eviction by principal, 739 and 672 snapshots were right and none was wrong. Four and six threw, all at `force` |
| The driver's server stops itself between `Paused` and `Resume`, five times | The slowest write took 82 to 134 ms on the shards of the other servers, and 284 to 334 ms on its own. A freeze outside a cut gave 12 and 311 ms |
| Heaps of 512 MiB, 1,000 writes/s of 50 KB, and a forgotten snapshot each second, with the pool at 4% | The live heap stayed below 231 MiB with three replicas (140 without snapshots), and below 240 MiB with five (72). No short snapshot was lost, and about 1% were refused |
| With TLS, one principal holds 255 cuts and keeps asking, during four backups, a rolling restart and the addition of a server | Each of another principal's 73 snapshots opened with the exact total, and its oldest survived the rolling restart |
| Dispatch at 4,000 tasks/s on two cores per server, with three snapshots and full scans of 2,050,002 objects in 18 s | No task took over 117 ms. There was no run without snapshots. At 10,000 tasks/s those cores were overloaded before the first snapshot, so 30,000 is not measured |

Only leaders count the memory of cuts. A server that follows the busiest shards of many different servers could exceed the estimate; that was not tested.
