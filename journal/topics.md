# Topics

**Problem.** With one channel per subscriber, a stopped subscriber either blocked its producers or filled the heap of the cluster. The aims were a backlog on disk,
a catch-up of 200,000 events/s, at most 25% more server CPU when each dispatch publishes an event, and no second implementation of deliveries.

## Design

| Question | Decision | Rejected, without building it |
|---|---|---|
| Where values live | Per partition, a tail of under 64 KiB in the replicated state, and then blocks in append-only segments. The state describes only segments, and sealing is deterministic, so all replicas have the same bytes | Whole immutable files: a tail of megabytes per partition, or tiny files. Keeping the WAL: one slow subscriber would pin every shard's log |
| When blocks are written | After their entry commits, off the loop. Any valid block is then right, wherever it came from, so replay, transfer and repair are one idempotent append | Writing speculatively and overwriting after a truncation: a peer could not tell which blocks it may serve |
| Snapshots and the WAL | A snapshot lists its segments, and is published after they are synced. A capture that awaits its commit is dropped with its state machine, because the unwritten blocks are too. WAL deletion is unchanged. Files are deleted only when the published snapshot omits them | |
| Transfers | A fetched snapshot is published only after the missing blocks, newest first. They survive a failed attempt, so the next copies a difference. Raft and the promotion of learners are unchanged | Fetching files after the snapshot: two replacements in a row could lose the last copy |
| Damage | The block is fetched from a peer; a scrub finds what no reader does | The quarantine: damage in different files of two servers would stop the shard |
| Subscriptions | A cursor and an ordinary channel, the window. A current subscription shares the tail's arrays and logs nothing. For a lagging one the leader reads the file and logs the values, so applying the log never reads a file | Logging only offsets: each channel operation would have to resolve values lazily, and a new leader would start with empty windows |
| A blocked key | It can fill the window, and then stalls that partition for that subscription | Skipping the key and rereading with a second cursor. It is the next step if users need it |
| Seek and lag | Both delete the window's channel, which already revokes deliveries and tells takers. The client then asks why | |
| Puts in transactions | The target is a name of topic, partition and key hash, so the put key of channels conflicts only on that | A new kind of key in footprints |
| Handles as keys | Partitions are ranges of the shard hash, so with a multiple of the shard count a handle selects its own shard | |
| One taker, many partitions | The client keeps as many plain takes as it has demand. With fewer than partitions it waits for notices, and it moves idle takes to partitions with values | Standing windows per partition: no shard sees all deliveries of a consumer, so one of size 1 would hoard. `alts!` over all partitions: one round trip per value |
| The disk budget | Each node publishes its level and its most lagging subscription, as it does a shortage | |

## What failed

- The first transfer asked for one segment per round trip, and its source kept deleting. With blocks of a few values, 3 of 200 simulator seeds never finished a rebuild.
  A request now has up to 64 ranges, and a source keeps deleted files while it sends, unless it lacks space.
- The first `--publish computed` derived its key from the version of a busy driver. It held about 2,300 of 8,000 tasks/s, probably because each further run found another key.
  That is not fixed.
- The second `--publish computed` read the parcel's serial number, which is 0 for every parcel that a task updates. Its 2.1 times the CPU was the cost of one busy key, and was blamed on the second round.
  The audit of the events showed that: with a prefetch of 16,384 it held one value at a time. The option now reads the parcel's id.

## The heap during a catch-up

A window accepted any one value, so 128 partitions of 1 MB values took 128 MB for each subscription, even for one take. A seek to an instant loaded as much.

| Option | Verdict |
|---|---|
| Notices that load no value | Not built. It bounds only the wait, and a consumer with a prefetch would still hold one value of each partition |
| One pool per server | Not built. A follower holds what other servers' pools admit, so each shard gets an equal share of a quarter of `max-state-size` instead |
| A hard limit for all subscriptions | Not built. One subscriber that acknowledges nothing would stop the others. Each may always use one window, so the bound grows with subscriptions and shards, but not with partitions |
| Evicting other windows for a poll | Not built. A poll instead ignores the windows that have a value to take |

The partitions of a subscription take turns, with one read at a time, which also bounds the blocks in flight. On heaps of 256 MiB, three subscriptions then read 400 values of 1 MB on 128 partitions
at once, with no shortage and no refused write (one run, 4 shards, 3 busy cores, 52 s).

That shortage had also removed replicas. The planner gives up a replica if its node is overcommitted and lacks much of the shard's largest copy, which was meant for shards that grew while it was down.
In a burst every follower is smaller than its leader, so this explains it, and a test of the planner reproduces it. A loaded voter now stays if all nodes of its shard are overcommitted.

## Pacing a catch-up

Unpaced reads made 190 dispatch tasks late in the [run below](#against-the-targets).

| Option | Verdict |
|---|---|
| A share of `ClientScheduler` | Not built. It would charge the refill, but most of the cost is in its replication, deliveries and acknowledgements |
| The node's one `TransferBudget` | Not built. A catch-up would slow a rebuild, and an idle node's commit latency is so low that the catch-up's own entries would keep the rate at its minimum |
| A second `TransferBudget`, whose baseline latency is at least 4 ms | Chosen. Its rate also falls when a loop has a backlog, or waits for a CPU half of the time |

Reads are free up to the count of values that were put since the last one. Otherwise producers could outrun the minimum rate, and a subscription would never become current.

`bench topic --subscriptions 0 --stopped 3 --in-flight 8192` on three servers of 2 cores caught up at 230,000, 344,000 and 294,000/s, against 354,000, 394,000 and 398,000/s unpaced.
That is one run each on a busy machine, and their rates of puts differed about as much. With only 2 cores for the clients, a paced run got 175,000 and 265,000/s.

**Pacing has not removed the late tasks.** With five servers of 4 cores and all clients on 12, two full runs caught up at 445,000 to 514,000/s, and made 3,344 and 3,355 dispatch tasks late, by at most 0.8 s.
In the second, the kill and the rebuild made none late. Its late tasks waited for their put: the p99 of puts was 408 ms, against 66 ms for reads and 50 ms for the counter. The producers share their JVM and its two I/O threads with the
subscribers. In two shorter runs those threads ran 32% to 63% of the time, and in one the longest collection took 53 ms. So the likely cause is that process's wait for a core, which no server sees. With 17 cores for the clients and 3 for each server, one run with 7.5% steal had 393 late tasks, and no put took over 640 ms. A run with the subscribers in a process of their own was not made.

## A lost block

`drop-lost-blocks` logs an ordinary `Trim`, so the gap is reported like that of `:max-bytes`. It is a command of its own, because an operator who forces one shard should not also delete values of another.
Skipping only the block would keep more values, but needs holes in the log of a partition and in each feed. Two things stood in the way: the replicas' endless requests for the block counted as a transfer,
which kept every deleted file of the shard, and the snapshot that omits the file could be minutes away.

## Replies do not wait for puts

A transaction that puts on a channel holds its result until the put is appended, which costs a message, a command and a commit, and six map updates on each replica.
A topic needs order only within a key, which the put key already gives. So its decision appends at once, and the rare operations that could see the difference wait for
the claims instead. The gain of this change by itself was not measured.

## Measurements

Single runs on three servers of 2 cores, on a machine that other jobs kept overloaded. The dispatch runs had 40 s of warm-up, which is too little for stable CPU figures.

| Run | Result |
|---|---|
| `bench topic --subscriptions 0 --stopped 2 --in-flight 8192` | 230,769 puts/s at 16 µs of server CPU. Two subscriptions then each read 5.3 million events at 318,000 and 389,000/s |
| `bench dispatch --rate 8000 --scale 0.02 --clients 32` | 297 µs of server CPU per task |
| The same with `--publish captured` | 336 µs |
| The same with `--publish computed`, then one busy key | 624 µs, and it reached only 5,982/s |

### Against the targets

On 32 otherwise idle cores of an AMD EPYC, with up to 4% steal. The warm-ups were short, so the CPU figures include compilation.

| Run | Three runs | Target |
|---|---|---|
| `bin/peers --rows topic --best --warmup-s 15 --native-warmup-s 3 --duration-s 6` | 216,070, 157,500 and 197,986/s at 27 to 38 µs of server CPU. NATS 2.9.10 with 3 streams: 37,342, 31,498 and 35,823/s at 249 to 288 µs | 5.0 to 5.8 times; 2 is met |
| `bench dispatch --scale 0.05 --warmup-s 32 --duration-s 10 --in-flight 2048 --publish captured`, on 3 servers of 3 cores and 7 cores of clients | 37,382, 33,422 and 38,134/s at 168, 182 and 174 µs | |
| At the same time on the other 16 cores, `--publish computed` | 31,356, 33,590 and 30,259/s at 218, 215 and 226 µs | 0.79 to 1.0 of the rate, at 1.18 to 1.30 times the CPU; 0.5 is met |
| The same data at `--rate 30000`, without events and with `--publish captured`, both at once and unpinned | 165, 148 and 128 µs, against 229, 177 and 155 µs | 39%, 19% and 21% more; 25% is not shown |

The last row is no steady state: both clusters still had the backlog of their warm-up, and every task was late. It needs one cluster at a time. In the closed loops the clients kept 6 of their 7 cores busy, so the ratio of CPU is the safer figure.
NATS got 43,709/s at 111 µs on servers of 2 cores, where Lockstep got 83,026/s with its clients short of cores (one run on a busy machine). So 12 cores gained NATS nothing, and other values of `--nats-streams` were not tried.

A transaction that discovers the key of a topic keeps its rank, so its other participants do not grant again. The runs above include that. Its gain by itself was only counted: one proposal for the second round, instead of one for each participant.

```sh
bin/lockstep bench dispatch --nodes 5 --scale 0.05 --server-jvm-option=-Xmx512m --server-cores 0-3/4-7/8-11/12-15/16-19 --client-cores 20-31 \
  --backlog-mib 2560 --kill-server-at 5 --recover-after-s 5 --rebuild-server-at 25 --warmup-s 25 --duration-s 150
```

In one run, that published five heaps (13.4 million events) in 112 s beside 30,000 tasks/s, with no error and a clean audit. The rebuild took 12 s. The stopped subscription caught up at 391,000/s, and the new one at 636,000/s,
mostly after dispatch had ended. Dispatch missed its target: 190 tasks were late from 110 s on, by up to 0.6 s, and 31,862 around the rebuild. Refills were not yet [paced](#pacing-a-catch-up), and competed with dispatch as equals; whether servers or clients were the limit was not examined.
With heaps of 256 MiB, a server that restarted under such a load ran short of heap, and the run failed.
