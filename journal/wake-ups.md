# Where a dispatch's CPU time goes

**Replaced.** [Gateways and cycles](data-path.md) have replaced the pacing of each loop. [Where the time goes](where-the-time-goes.md) has a later profile.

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

## Second series of runs

The machine was a virtual AMD EPYC whose host had other load: the same commit gave a median of 12 ms on one occasion and 65 ms on
another, at 30,000/s. A miss to memory took 190 to 225 ns, moving a cache line between cores 170 to 400 ns, and waking a thread
30 to 35 µs. Figures are single runs unless a range is given, so small differences mean nothing.

| Change | Effect |
|---|---|
| Values overwritten in place; followers apply 16 KiB at a time; one table of claims (measured together) | Card refinement fell from 13–15% of server CPU to 2.7%, promotion per collection from 30–50 MB to 5–10 MB, and young pauses from 25–40 ms to 11–30 ms. Applying fell from 22% of the loops' time to 18% |
| A loop spins while it serves one caller | Median of one swap at a time: 1.17 ms before, 0.64 ms after. The servers then use 4.8 cores instead of 1.4 |
| No pacing when frames hold 32 messages or more | Within the noise of seven machines on the hot counter |
| Flushing at the end of a cycle; no pause while tasks wait | The channel's loop was saturated, and its commits took 10 ms against 2 ms on the other loops. The median at 30,000/s went from 35–77 ms (three runs) to 27 ms (two runs). The hot counter is unchanged, at 300,000 to 360,000/s |
| Nested record codecs inlined | Not measurable |
| Futures instead of a thread per task (`--mode async`) | Client CPU fell from about 370 to 260 µs per task; latency did not improve |

### What did not help

| Tried | Result |
|---|---|
| Transparent huge pages | Made the default, then removed. The first touch of a huge page took about 4.5 ms, and the hot counter fell from 288,000–308,000/s to 164,000–177,000/s. With a pre-touched heap it made 260,000–355,000/s |
| Pinning each loop to a core | 356 against 358 µs per task at 20,000/s |
| JDK 25, on the guess that interface type checks contend for a cache line | 255 against 303 µs in one pair of runs, and 366 against 358 µs in another |
| The parallel collector | 243 against 303 µs before values were overwritten in place, with the same pauses, and a full collection would stop a server for too long |
| ZGC, Shenandoah | The host was too disturbed to conclude anything |
| A memory file system | No faster. A disk flush takes 0.1 ms |
| 6 loops per server instead of 4 | A median of 20 against 35 ms in one pair of runs, and 36 against 27 ms in the next |
| Netty's `FlushConsolidationHandler` | Its flush is one more task behind the queue. Replaced by the end-of-cycle flush |
| Capping the poll interval at half the ping time, on the guess that pacing amplifies a busy host's delays | A median of 122 and 91 ms, against 82 and 78 ms without the cap |
| No spacing of client frames, on the same guess | A backlog, in one run |
| Spinning in any lightly loaded loop | Load machines burned two cores each. It now needs single messages on few connections |

The cost per task is mostly cost per cycle: 7.2 server cores carried 20,000/s, and 7.7 carried 30,000/s. One loop per server
needed 194 µs per task, and three needed 358 µs.

`tail-latency.md` has the third series.

## Not yet tried

- Moving shards between loops. The loop that hosts a busy channel saturates on every replica while the others are 60% busy.
- One Raft message and one WAL record per loop cycle for all shards, in place of one per shard.
- Forwarding bytes between loops instead of decoded messages.
- Sending a coordinator's proposals before its own commit, which removes one of the four commits.
- Logging a participant's write once, or as a difference; it is now in the coordinator's outbox too.
- Encoded outboxes. Their objects are probably most of what a young collection still copies.
- Running a blocking caller's request on its own thread when the client's loop is idle. Parking and unparking are half of a worker's CPU time.
