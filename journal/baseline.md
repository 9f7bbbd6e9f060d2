# Baseline

Later commits are timed against **2f7e9b5**, the first with the present `bench` defaults. Time both
commits alternately on an idle machine; do not compare with the figures below.

Every figure for it comes from a 32-vCPU virtual machine with one virtual disk (OpenJDK 17, three servers
with default settings, disk sync on) that was **shared with builds, simulations and other clusters**. It
typically had 50 to 150 runnable threads. Each row is a single run.

## The first commit that meets every criterion

**ac85042** is the first commit on which the five-minute run was seen to hold, on the same machine with no other local load:
10,001/s, p50 11.1 ms and p99 44.8 ms, no task later than 191 ms, 924 µs of server CPU per task, and a clean audit. Its worst
10 s had a p99 of 100 ms. `bench hot-counter` held 20,000/s at a p50 of 1.0 ms and a p99 of 2.4 ms. The demo took 81 s in a
fresh clone of 2e71df5, build included. The earlier commit stays the baseline for speed, because it precedes the speed work.

## Acceptance criteria at 2f7e9b5

| Criterion | Result |
|---|---|
| `demo` in a fresh clone kills a server and a worker, with a clean audit | Met (bec65ac) |
| `bench hot-counter` holds 20,000 swaps/s | Met for 30 s: p50 3.4 ms, p99 30 ms, 96 µs of server CPU per swap (aa97e5a) |
| The audit fails on a planted duplicate and a planted loss | Met (`BenchCommandTest`, `DispatchAuditTest`) |
| `bench dispatch` at full size holds 10,000/s for five minutes with p99 under 100 ms | **Not met** on the shared machine, and not run on an idle one |

```sh
bin/lockstep bench dispatch --rate 10000 --duration-s 300
bin/lockstep bench hot-counter --rate 20000
```

## Dispatch at an offered 10,000/s

Transaction mode, one channel. Every run that was not aborted had a clean audit.

| Commit | Clients | Data | Time | Other load | Throughput | p50 ms | p99 ms | CPU µs per task: servers, clients |
|---|---|---|---|---|---|---|---|---|
| 2f7e9b5 | 16 | full | 300 s | heavy | 5,371/s | 136,000 | 153,000 | 787, 468 |
| ff82a7f | 16 | full | 20 s | light | 9,980/s | 22 | 154 | 1,100, 643 |
| ff82a7f, `event-loop-count=2` | 16 | half | 20 s | moderate | 9,991/s | 34 | 89 | 612, 570 |
| ff82a7f | 400 | full | aborted after 60 s | light | 8,000 to 10,800/s | | | about 930, 1,000 (from `top`) |

The five-minute run built a backlog of over a million tasks, drained it at 11,000 to 13,000/s once the
other load fell, and applied all 3,138,500 tasks exactly once. Loading the full data took 17 to 50 s,
depending on the other load.

## Demo

These runs measured 30 s; the demo now measures 20 s.

| Cores | Rate | Longest gap | Tasks later than 1 s | Audited tasks | Wall time after the build |
|---|---|---|---|---|---|
| 32 | 3,200/s | 249 ms | 0 | 129,240 | 95 s |
| 2 (`taskset`) | 200/s | 697 ms | 78 | 8,080 | 124 s |

## What the first runs showed

- **Throughput follows commit latency.** With a load average of 140, one swap at a time took 9 ms, and
  transfers between two hot refs ran at 144/s. Under similar load dispatch stopped at 2,000 to 4,000/s
  while the servers' event loops were 20% busy. The probable cause is transactions that queue on the
  busiest drivers and depots; the queues were not inspected.
- **Thread wake-ups dominate the clients.** About 60% of a worker's samples were in the kernel. The first
  default was 400 clients, the shape of a real fleet. On one machine their I/O threads caused 280,000
  context switches and 150,000 TCP segments per second at 9,000 tasks/s, and used as many cores as the
  servers. The default is now 16, and a fleet runs on machines of its own.
- **The load generator is not proven at 60,000/s.** At 470 to 640 µs of client CPU per task it would need
  about 30 cores, unless batching lowers the cost at higher rates.
- **Fewer event loops cost less.** Two per server instead of six used 44% less server CPU at the same rate
  (on half the data). The server's profile was flat: 34% kernel, and no Java method above 1.2%.
- Transparent huge pages showed no gain in one run, but other load was too heavy to conclude anything.
- Resuming a server that had been frozen for 8 s delayed tasks by about 300 ms, nearly as much as freezing it.
