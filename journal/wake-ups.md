# Where a dispatch's CPU time goes

## Problem

The first full-size runs of the dispatch job cost 900 to 1,100 µs of server CPU per task, and nearly as
much on the clients. The state machine's own share, measured in memory, is far smaller.

## Roofline for one dispatch, on three servers

| Item | Count | Unit cost | Total |
|---|---|---|---|
| Leader work: put, demand, acknowledgement | 1 | 1 to 2 µs | 2 µs |
| Leader work: a three-shard transaction | 1 | 17 to 25 µs | 25 µs |
| Decoding and encoding a parcel, a driver and the task; running the function | 1 | about 6 µs | 6 µs |
| Two followers apply the same commands (assumed no dearer than the leader) | 2 | 27 µs | 54 µs |
| Client frames with no batching: put, delivery, demand, read, transaction, counter | about 10 | 8 µs (assumed) | 80 µs |
| Log bytes on each replica | about 1,600 | | 48 MB/s at 30,000/s |
| Sequential commits from put to acknowledgement | 4, and one ReadIndex round | 0.5 ms | 2.3 ms |

That is about 90 µs with perfect batching and 170 µs with 400 clients that batch nothing. Measured at
30,000/s with 16 clients: 236 µs with 2 loops per server (saturated), 313 µs with 3, and 424 µs with 4.

A profile of a loop is flat. Socket writes take 16%, `epoll_wait` 8% and reads 6%; no Java method
exceeds 2%. Evaluating functions is 7%. The cost per task falls as batches grow, so most of the gap is
work per cycle and per entry, on caches that are cold after each wake-up. With 64 shards an entry
holds one or two commands.

## What was tried

Single runs on an idle 32-core virtual machine, at full data size. They compare settings roughly; none
was repeated.

| Rate | Loops per server | Pacing | Collector | Server µs per task | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| 12,000 | 1 | none | G1 | 359 | 16.9 | 39 |
| 12,000 | 2 | none | G1 | 601 | 10.1 | 48 |
| 12,000 | 2 | 300 µs | G1 | 529 | 10.3 | 28 |
| 12,000 | 4 | none | G1 | 915 | 6.9 | 43 |
| 12,000 | 4 | 300 µs | ZGC | 724 | 9.0 | 31 |
| 12,000 | 1 | 300 µs | ZGC | 316 | 16.6 | 315 |
| 30,000 | 4 | none | G1, tenuring 1 | 424 | 12.0 | 41 |
| 30,000 | 3 | 600 µs | G1, tenuring 1 | 313 | 26.9 | 70 |
| 30,000 | 6 | 600 µs | Shenandoah | 430 | 19.2 | 46 |
| 30,000 | 2 | 300 µs | Shenandoah | 236 | 696 | 942 |

The 12,000/s rows had 400 clients and the old transaction protocol; the others 16 clients and the new.

- **Pacing a busy loop** (`PollPacer`): a loop that sends over 20,000 messages a second polls at most
  every 300 µs on average. It saved 12% to 21% of server CPU. The guess was a factor of two, which was
  wrong: loops that are 80% busy already poll less often than that. At 600 µs the median suffers. In
  closed loops with 1,024 in flight its effect was within the noise between machines (hot counter:
  229,000 and 385,000/s with it, 310,000 and 353,000/s without). This departs from "nothing waits on a
  timer", for busy loops only.
- **Sharing client I/O threads and refilling demand by halves** went in with it; together they took
  client CPU from 480–512 to 446–450 µs per task. Their separate gains were not measured.
- **Tenuring threshold 1** cut young pauses from 18–39 ms to 10–17 ms at 30,000/s. Whatever survives
  one collection is a stored value.
- **ZGC and Shenandoah** pause for under 3 ms, but both touch their whole heap before they collect, and
  a first touch is very slow on these virtual machines: throughput fell to 12,000/s for 10 s in one
  run. With Shenandoah p99 was no better, so pauses are not the only cause of the tail. G1 stays.
- **Zero-filling WAL segments in 16 KiB writes.** With 1 MiB writes Linux caches the file in large
  folios. A 16 KiB write and `fdatasync` then cost 113–117 µs of CPU, against 95–97 µs. `O_DIRECT` cost
  84–96 µs, which did not justify a second I/O path.

## Not yet tried

- One Raft message and one WAL record per loop cycle for all shards, in place of one per shard.
- Sending a coordinator's proposals before its own commit, which removes one of the four commits.
- Logging a participant's write once; it is now in the coordinator's outbox too.
- A rate limit on snapshot writes, which double the WAL's median sync time.
- Running a blocking caller's request on its own thread when the client's loop is idle.
