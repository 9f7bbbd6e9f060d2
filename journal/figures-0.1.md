# Figures of release 0.1

**Replaced.** [Performance](../docs/performance.md) has the figures of later releases.

Lockstep holds the dispatch job at 30,000 tasks a second with nothing lost or doubled. It meets its latency target on one quiet machine,
and **misses it on separate machines and during membership changes**. Unless noted, the figures are from commit a00752c.
Every run on this page synced to disk, and each that finished passed its audit. [Benchmarks](../docs/benchmarks.md) defines the workloads and
figures, and [scaling](figures-0.1-scaling.md) covers larger clusters.

All machines are AMD EPYC virtual machines on shared hosts, with OpenJDK 17. The host's other load matters: on one machine,
one build held the dispatch job with a median of 12 ms on one host and could not keep up on another. Compare only figures from one table.

## Beside other systems

Three servers of 4 pinned cores on one 32-core machine, three alternating rounds. A ratio above 1 favors Lockstep.
[Peers](../docs/peers.md) describes their tuning.

```sh
bin/peers --rounds 3 --warmup-s 15 --native-warmup-s 5 --duration-s 5 --nats-server FILE --postgres-bin DIRECTORY
```

| Work | Lockstep | Peer | Ratio by round | Required |
|---|---|---|---|---|
| Hot counter, per second | 476,000–537,000 | Ratis: 551,000–579,000 | 0.97, 0.85, 0.91 | 1: **missed** |
| Zipf keys, per second | 464,000–497,000 | SOFAJRaft: 182,000–212,000 | 2.57, 2.35, 2.38 | 2 |
| One update at a time, median | 0.45–0.48 ms | Ratis: 1.05–1.27 ms | 2.31, 2.44, 2.65 | 2 |
| One channel, per second | 231,000–308,000 | NATS JetStream, not synced: 38,000–42,000 | 7.83, 6.80, 5.57 | 2 |
| Gap when the leader is killed | 44–61 ms | Ratis: 293–416 ms | 9.45, 4.88, 5.87 | 2 |
| Dispatch, per second | 53,800–57,300 | PostgreSQL, a task per transaction: 10,900–11,800 | 4.60, 4.85, 5.08 | 2 |
| | | PostgreSQL, up to 256 tasks per transaction: 45,000–51,500 | 1.20, 1.18, 1.08 | 2: **missed** |
| Transfers through one hub, per second | 87,000–100,000 | PostgreSQL, a transfer per transaction: 1,200–1,300 | 80, 76, 73 | 2 |
| | | PostgreSQL, up to 256 netted per transaction: 135,000–148,000 | 0.68, 0.72, 0.65 | 2: **missed** |

Batched PostgreSQL has weaker semantics, since one failing task aborts its batch, but it needs far less CPU: 4 cores for
dispatch against Lockstep's 21, clients included. The hot counter and the hub are limited by one event loop, which runs every
function of the shard. The hot counter and the single update gain from [spinning](../docs/architecture.md), which keeps
about 5.5 server cores busy where Ratis uses 3.3 and 1.9.

## The dispatch job on separate machines

Five servers and eight load machines of 8 cores hold 30,000 tasks a second from 400 clients, with TLS, default settings, full data and
one channel. **Six losses of the channel's leader made 5 tasks later than 1 s, and membership changes made 1.7 million late.**
The network is a tunnel with a round trip of at least 3 ms, and 4 to 20 ms under this load. The host
took up to 2.4 cores from a server, changing from minute to minute.

```sh
bin/lockstep bench dispatch --rate 30000 --clients 400 --worker-processes 2 --warmup-s 40 --duration-s 245 --reconnect-at 225 \
  --servers "$SERVERS" --credential client.pem --run-id run-1 --machine-count 8 --machine-index "$INDEX"
```

Two runs on the same machines. Each fault hits the channel's leader, which is restarted or resumed about 5 s later. The counts are
of tasks later than 1 s, and include that server's return. The times are those of the latest task.

| | Run 1 | Run 2 | Target |
|---|---|---|---|
| Before any fault: p50 of each 10 s | 114–131 ms | 93–97 ms | |
| p99 of each 10 s | **180–228 ms** | **150–165 ms** | 25 ms |
| Late tasks | 0 | 0 | None |
| SIGKILL | **1**; 1.09 s | 0; 0.71 s | None |
| Freeze | 0; 0.90 s | 0; 0.91 s | None |
| Power loss | 0; 0.71 s | **4**; 1.02 s | None |
| Longest time without a completed task | 259 ms | 254 ms | |
| All 400 clients reconnect at once: calm again after | 2.7 s, with 4,420 late | **Not within the remaining 20 s**, with 194,783 late | 10 s |

The plot shows latency in ms in run 1. The faults are at about 56, 111 and 184 s, and the reconnection at 225 s.

![Latency over time through three server losses](server-loss.svg)

In two calm runs of commit 2e71df5, TLS had a p50 of 166 ms and a p99 of 324 ms, against 135 and 297 ms without it on other machines.

Three servers do not hold this load through a change. They completed about 29,600 tasks a second, and 18,000 to 28,000 while growing
to seven; that run was stopped without an audit. So the next run, with `--duration-s 555`, started from five. Its p50 was 161 ms.

| Change | Took | Late tasks (target: none) | Latest |
|---|---|---|---|
| Growing from 5 servers to 7 | About 40 s | 0 | 0.65 s |
| Shrinking to 5, which removes the channel's leader | 53 s | **2,055** | 2.3 s |
| Destroying the machine of the channel's leader | | **242** | 1.3 s |
| Rebuilding it on an empty disk, 35 s later and with no command | 39 s | **254,698** | 3.0 s |
| Restarting the servers one by one, 40 s apart | | **1,399,301**; all but 2 after the third restart, that of the channel's leader | 8.5 s |

| Miss | Bottleneck |
|---|---|
| Calm latency | A task takes about nine round trips in a row, so 25 ms needs a round trip well below 3 ms. |
| The last late tasks after a fault | A silent failure stops the channel for about 350 ms. While that backlog drains, a transaction on a hot key takes up to 750 ms. |
| Little spare capacity | With a server down, the capacity was 37,000 tasks a second on one set of machines and 30,000 on these at their noisiest. Every tunnel is then about 70% busy. The planner counts inputs, so it does not relieve a server that its host slows. The reconnection of run 2 met such a server as the channel's leader. |
| Rebuilding | All replicas of an empty server are copied with no rate limit. The channel's leader sent up to 96 MB/s instead of 40, and throughput fell to 23,000 a second. |
| The third restart | Throughput fell to 10,000 a second for about 10 s, and the backlog lasted 50 s. The cause is not established. The channel's new leader lost 1.4 to 1.9 cores to its host at that time. |

## One machine

A new, default `bin/lockstep dev` cluster for each run, with 16 clients on the same 32-core machine, at full data size. **The load is
confined to 17 cores.** *Steal* is the time that the host withheld from the virtual CPUs during the whole run.

```sh
bin/lockstep bench dispatch --rate 30000 --warmup-s 30 --duration-s 20 --client-cores 15-31 --servers 127.0.0.1:7400
bin/lockstep bench hot-counter --rate 20000 --warmup-s 8 --duration-s 10 --client-cores 15-31 --servers 127.0.0.1:7400
```

| Run | Steal, s | p50, ms | p99, ms (target: 25) | Latest, ms (target: 1,000) | Client CPU per operation |
|---|---|---|---|---|---|
| Dispatch, three runs | 71, 23, 2 | 11.6, 7.9, 7.1 | **26.6**, 18.7, 15.8 | 88, 56, 31 | 290 µs |
| Without `--client-cores` | 76 | 10.2 | **177** | 520 | 340 µs |
| `--mode steps` on JDK 25, three runs | 22, 6, 2 | 8.3, 7.8, 7.2 | 19.2, 17.5, 17.7 | 41, 46, 38 | 325 µs |
| `--mode steps` on JDK 17 | 189 | 26 | **315** | 598 | 400 µs |
| Hot counter, three runs | 0 | 0.8–1.0 | 2.8–3.0 | 9–11 | 100 µs |
| `--kill-server-at 10`, without `--servers` | 3 | 7.5 | 14 before the fault | 135 | 290 µs |
| `--freeze-server-at 10`, likewise | 1 | 7.7 | 16 before the fault | 461 | 300 µs |

The longest gaps were 62 ms after the kill and 286 ms after the freeze. The servers use 12 to 14 cores, spinning included, and
pause for a young collection of 6 to 10 ms every 2 s. The clients mostly wake threads. `--mode steps` blocks six times per task, and
meets the target only with the virtual threads of JDK 25. Without cores of their own, the servers' event loops wait for a CPU a third of
the time. **A busy host breaks the target**: on slightly earlier builds, runs with a steal of 300 s or more had a p99
above 200 ms, and above 450 s they did not hold 24,000/s.

One run on commit 378a886, on another machine of that size, with a steal of 83 s:

| Figure | Method | Result | Target |
|---|---|---|---|
| Twice the rate for 20 s | `--warmup-s 25 --burst-at 5 --duration-s 70` | Nothing dropped; up to 1.3 s behind, and drained within about 5 s | Drained 40 s later |
| Live heap per object | `jcmd GC.class_histogram`, 2,050,000 objects | 490 bytes, of which 450 are byte arrays, mostly names and encoded values | Twice the size + 200 bytes |
| Restart of all servers with that data | After SIGKILL, until `status` reports healthy | 8.8 s | 30 s |

Commit 98c5119 against the baseline, commit 2f7e9b5, in three alternating pairs of runs on a busy host:

| Run | Figure | Baseline | 98c5119 |
|---|---|---|---|
| `dispatch --rate 10000 --scale 0.25 --duration-s 10` | Server µs per task | 1,134; 1,284; 1,219 | 1,053; 1,165; 1,195 |
| | Client µs per task | 531; 781; 710 | 789; 777; 831 |
| | p50 ms | 14; 77; 545 | 29; 18; 20 |
| | p99 ms | 42; 1,065; 1,720 | 95; 48; 62 |
| `hot-counter --warmup-s 10 --duration-s 4` | Thousand swaps per second | 405; 176; 403 | 340; 372; 467 |
| | Server µs per swap | 7.3; 23.1; 8.1 | 20.3; 16.4; 13.2 |

## Features

One run of about a second per row, on one machine, on commit 378a886. Server CPU is not shown, because spinning inflates it at low rates.

```sh
bin/lockstep bench features --server-cores 0-3/4-7/8-11 --client-cores 12-23
```

| Operation | Blocking Clojure: median ms | In flight | Asynchronous Clojure: per second | Java: per second |
|---|---|---|---|---|
| `swap!`, 100 bytes | 0.52 | 256 | 141,201 | 169,640 |
| `deref` | 0.12 | 256 | 414,510 | 419,998 |
| `swap!` with a validator | 0.48 | 256 | 147,286 | 143,273 |
| `swap!` with a watch | 0.72 | 256 | 142,023 | 133,305 |
| Create and delete | 2.16 | 256 | 72,168 | 86,645 |
| `swap!`, 10 KiB | 0.60 | 64 | 23,829 | 23,617 |
| `swap!`, 1 MiB | 14.14 | 4 | 226 | 172 |
| Transaction on 2 refs | 3.02 | 256 | 44,200 | 54,179 |
| On 20 refs | 3.30 | 32 | 4,507 | 4,697 |
| On 200 refs | 4.29 | 4 | 636 | 751 |
| With discovered keys | 2.72 | 256 | 49,878 | 49,066 |
| 300 distinct functions | 0.59 | 16 | 11,974 | 9,989 |
| Put, take and acknowledge | 2.03 | 256 | 69,136 | 75,373 |
| Beside 5,000 idle channels | 2.37 | 256 | 68,352 | 64,014 |
| With a backlog of a million | 1.85 | 256 | 80,023 | 73,686 |
| `alts!` on 2 channels | 3.95 | 16 | 5,020 |  |
| `alts!` on 32 channels | 6.75 | 16 | 1,963 |  |

A quiet caller's p99 is 13 to 22 ms beside one saturated atom, channel or client, and 43 ms beside swaps of 1 MiB.
`status` and `locate` take about 0.85 s, and `inspect` 1.0 to 1.2 s.
