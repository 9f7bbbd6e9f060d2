# The write-ahead log

## Problem

Every commit waits for one WAL sync on two servers, so the WAL sets the latency floor. It must also tell a torn write
(resume) from damage to synced data (rebuild from peers). A mistake one way loses acknowledged writes. A mistake the
other way makes all replicas suspect after one power loss.

All figures are from one 32-core virtual machine with ext4 and JDK 17. Whether its flushes reach stable storage is not
observable.

## How to sync

Overwrites of a zero-filled file from a heap buffer, the four modes alternating write by write, two runs on an idle
machine, in microseconds:

| Mode | 4 KiB p50 | 4 KiB p99 | 256 KiB p50 | 256 KiB p99 |
|---|---|---|---|---|
| buffered, `fdatasync` (chosen) | 114, 143 | 261, 379 | 179, 208 | 317, 367 |
| buffered, `O_DSYNC` | 112, 142 | 278, 305 | 176, 203 | 283, 314 |
| `O_DIRECT`, `fdatasync` | 107, 130 | 254, 338 | 155, 180 | 262, 280 |
| `O_DIRECT`, `O_DSYNC` | 105, 128 | 243, 322 | 155, 181 | 286, 297 |

Saving the second system call gains 2 µs. `O_DIRECT` gains 7 to 13 µs on a small write and about 25 µs on a large one.
We did not take it: it needs an unsupported JDK option and a fallback for file systems that refuse it, and a lagging
follower's reads would all go to the device. It is worth another look when a commit is within 10% of its floor.

Appending to a file costs twice as much as overwriting, so segments are filled with zeros ahead of time. A released
segment is reused without filling, which halves the bytes written in the steady state. Segments grow from 1 MiB, so a
new directory opens in about 10 ms on a warm JVM.

## Pages, not batch headers

The obvious format has one header and checksum per write. Recovery must look beyond a hole for a later header that
proves the hole was synced. In that format the search runs through users' values, which can imitate a header, and
through the old content of a reused segment. With a header on every 4 KiB page, each page identifies itself by its
position, and a record can span segments of any size. It costs 0.8% of the bytes.

A torn write can leave valid pages beyond its hole, and the next boot's writes can later close that hole. Erasing
them at recovery is unreliable after a failed sync, because the cache then differs from the disk. Instead each page
carries the counter of the boot that wrote it.

**Wrong first rule:** "boot counters never decrease along the log". It passed 10,000 random boots with crashes, and
is wrong: once the log is deleted exactly up to a leftover page, that page has no predecessor and is accepted. The rule
is now that every page above the last boot's start position must be from that boot. `NodeStorageTest` scripts the case.

After a failed sync Linux can keep pages in its cache, marked clean, that never reached the disk, so recovery writes
the last pages again. Those pages may be acknowledged, and a power loss could tear the rewrite, so they are first
copied to a file of their own.

## Quarantine

Renaming a damaged directory's files one by one is not atomic, and a crash halfway could leave a directory that looks
sound. With the incarnation in every file name, replacing `node.meta` is the single commit point, and each start
renames whatever belongs to another incarnation.

A file's identity is its inode number and creation time. Where the JDK has no creation time it reports the modification
time, which would make every written file look like a copy, so `FileDisk` probes for that. Identities with and without
a creation time compare by inode, so that a JDK upgrade does not discard every server's data at once.

## Measurements

`WalBenchmark` in the server's test classes: one thread appends a batch and sleeps until it is synced, with 256 MiB
retained. **The machine was heavily shared** (load average 50 to 85), so the tails mostly measure other processes.
Three runs:

| Workload | p50 µs | p99 µs | Rate |
|---|---|---|---|
| Raw 4 KiB write and sync on one thread | 175, 197, 288 | 513, 609, 2,349 | |
| One record of 300 bytes | 291, 377, 373 | 907, 1,339, 2,697 | |
| 256 records of 1 KiB | 532, 732, 652 | 1,793, 4,739, 4,041 | 420, 251, 304 MB/s |
| One record, beside snapshots written at full speed | 769, 676, 530 | 7,907, 6,763, 4,687 | snapshots 320 to 448 MiB/s |

An earlier set, while other processes used the disk too, gave 559 to 950 µs for one record and 89 to 107 MB/s.
Replaying 300 MB from the page cache took 90 to 340 ms.

The WAL adds 85 to 180 µs to the raw sync. We attribute that to the two thread wake-ups, but have not isolated it.

## One WAL per node or per event loop

A shared WAL makes loops take one lock and wait for each other's syncs. Commit 5d22dd0, which the next commit reverts,
gives each of a server's three loops its own WAL and compactor, with a third of the budget and segment size. With
`--server-jvm-option=-Dlockstep.experiment.loop-wal=thread` each WAL has a thread. With `inline` the loop syncs it,
which saves two thread hand-offs. These logs are never replayed.

One 32-core AMD EPYC virtual machine, with one disk for all three servers;
`--server-cores 0-3/4-7/8-11 --client-cores 12-23`. The variants alternated, and each cell lists the rounds. Every audit
passed. *CPU wait* is the time that the virtual CPUs waited for the host during the round's runs of all variants. Device
writes cover a whole run.

`zipf --warmup-s 12 --duration-s 4` (CPU wait 3.6, 0.9, 3.8 s):

| WAL | Swaps/s | Server µs per swap | p50 ms | p99 ms | Device writes, thousands |
|---|---|---|---|---|---|
| Per node (chosen) | 338,820; 440,230; 430,080 | 21.9, 17.5, 17.4 | 2.6, 2.2, 2.3 | 13.2, 5.6, 5.2 | 182, 234, 231 |
| Per loop, thread | 386,467; 386,869; 348,634 | 18.5, 18.6, 20.8 | 2.6, 2.5, 2.8 | 5.1, 5.3, 7.8 | 483, 468, 410 |
| Per loop, inline | 180,988; 174,598; 174,902 | 20.7, 20.8, 20.6 | 5.3, 5.4, 5.4 | 11.8, 13.8, 14.1 | 511, 505, 445 |

`hot-counter --in-flight 1 --clients 1 --warmup-s 7 --duration-s 3` (two rounds; CPU wait 0.1, 0.2 s):

| WAL | Swaps/s | p50 ms | p99 ms |
|---|---|---|---|
| Per node | 1,961; 1,610 | 0.48, 0.59 | 0.88, 1.05 |
| Per loop, thread | 1,815; 1,781 | 0.52, 0.54 | 1.12, 1.06 |
| Per loop, inline | 1,346; 1,013 | 0.66, 0.92 | 1.80, 2.62 |

`dispatch --rate 30000 --scale 0.25 --warmup-s 14 --duration-s 4`, one run per row. The CPU wait is each run's steal
time; that of the whole first round was 23.9 s. A rate above 30,000 means that the run was draining a backlog.

| WAL | Round | CPU wait, s | Tasks/s | Server µs per task | p50 ms | p99 ms | Device writes, thousands |
|---|---|---|---|---|---|---|---|
| Per node | 1 | 7.5 | 11,128 | 803 | 8,389 | 8,913 | 165 |
| | 2 | 0.3 | 29,994 | 298 | 13.0 | 30.9 | 213 |
| | 3 | 0.4 | 30,008 | 294 | 15.0 | 42.8 | 210 |
| Per loop, thread | 1 | 1.1 | 35,382 | 242 | 79.9 | 705 | 314 |
| | 2 | 0.2 | 30,038 | 286 | 15.4 | 30.1 | 434 |
| | 3 | 2.2 | 20,837 | 445 | 3,981 | 4,555 | 240 |
| Per loop, inline | 1 | 7.6 | 38,016 | 196 | 725 | 1,204 | 262 |
| | 2 | 0.3 | 29,934 | 193 | 64.5 | 105 | 347 |
| | 3 | 0.3 | 30,596 | 198 | 95.2 | 187 | 336 |

The WAL stays shared. A thread per loop doubles the device writes and shows no gain: it won one Zipf round and lost
two, and tied on one swap at a time and on the only undisturbed pair of dispatch runs. Every dispatch run with a CPU
wait above 1 s had a backlog, whatever its WAL, so those runs decide nothing.

**Wrong guess:** that syncing on the loop shortens a lone commit. It was slower in both rounds, and we did not isolate
why. Under dispatch it uses a third less CPU, at four to seven times the median latency.

Not measured: a disk per server, or more than three loops.

## Open: snapshots still slow commits

Snapshots sync after every MiB, so that little dirty data accumulates. At full speed they still double the median
commit and raise p99 to 5 to 8 ms. We guessed that syncing every 256 KiB would help. In three alternating runs it did
not (p50 1,272 to 1,325 µs against 1,160 to 1,493), and it cut snapshot speed from about 280 to 120 MiB/s, so it was
dropped. The next thing to try is a rate limit on snapshot writes, which has to live in the node because storage has no
clock.
