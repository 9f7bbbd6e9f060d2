# The time of a restart

**Problem.** A server with 2,000,000 atoms must serve within 10 s of its start, and had not been measured.

One server was started on the directory of the dispatch job: 16 shards, a state of 925 MB, 392 MB of snapshots and 1.2 GB of WAL, all in the page cache, with a heap of
4 GiB on JDK 17. The time ends when `lockstep_state_heap_bytes` is complete, polled every 0.3 s. The machine was shared.

| Phase, on 3 cores with a profiler | Time | CPU time |
|---|---|---|
| JVM and sandbox | 3.1 s | |
| Reading the WAL | 1.0 s | |
| Loading the replicas | 7.1 s | 1.1 s for snapshots, 2.1 s to read entries again, 5.3 s to apply them |
| Compilers, throughout | | 12 s of 31 |

Every replica whose snapshot exceeded 1/256 of `max-state-size` loaded alone, because the past peaks of several shards may not fit in the heap together (k48).

| Change | |
|---|---|
| Snapshots are read one at a time, since their size in the heap is unknown. Logs are then replayed concurrently, within a shared half of `max-state-size`. A replay that outgrows it starts again alone | The memory bound is as before |
| The WAL is read while the sandbox starts | |

| Cores | Before | Both changes |
|---|---|---|
| 8 | 6.0, 5.8, 6.0 s | 5.1, 4.7, 5.0 s |
| 3 | 7.9 s | 7.3, 7.2 s |

They were not timed apart. The first replica is loaded about 0.5 s earlier, which is the second change, and the rest is the first.
The guess that serial loading took most of the time was wrong: on few cores the compilers use whatever it leaves.

## A restart of all servers

`bench dispatch --restart-all-at 5` at 6,000 tasks/s and `--scale 0.03`, on three servers of 2 cores, with a load average of 40 on the machine's 32 cores. Single runs.

| Order of the loads | From the nodes' start to the last shard's leader | Tasks later than 1 s | Refusals |
|---|---|---|---|
| The shards whose first voter the server is come first | 7.1 s | 136,608 | 1,313 |
| The shards that have no leader, and for which its log is recent enough, come first | 3.0 s | 139,107 | 59 |

The first order failed because only the longest log may lead after a restart, and that is often not the first voter's. Without any order the time was 5.8 s, in a run with other settings.

The shards serve sooner, but the job did not recover sooner: it regained its rate 10 to 15 s after the kill in both runs. On 2 cores the JVM and the sandbox take about 5 s to start,
and the followers' loads and the compilers then compete with the backlog. Both remain to be done.
