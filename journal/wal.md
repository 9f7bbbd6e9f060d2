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

## Open: snapshots still slow commits

Snapshots sync after every MiB, so that little dirty data accumulates. At full speed they still double the median
commit and raise p99 to 5 to 8 ms. We guessed that syncing every 256 KiB would help. In three alternating runs it did
not (p50 1,272 to 1,325 µs against 1,160 to 1,493), and it cut snapshot speed from about 280 to 120 MiB/s, so it was
dropped. The next thing to try is a rate limit on snapshot writes, which has to live in the node because storage has no
clock.
