# Figures from the development of 0.4.0

[Performance](../docs/performance.md) replaced these figures, which are of several earlier commits.

Five servers hold the dispatch job at 30,000 tasks a second through faults, with nothing lost or doubled. On one quiet machine a frozen, killed,
slowed or rebuilt server makes no task later than 1 s. On separate machines with much steal time, the loss of a server **makes tasks late**, and so do
a rolling restart on servers of 2 cores and a load of 60,000 a second. Lockstep **misses its targets for calm latency, CPU time, peak rates and scale**.

Every figure is from **one run**, of commit 1a4e333 unless its section names another, with default settings, disk sync on and a clean audit. The machines are AMD EPYC
virtual machines on shared hosts, with OpenJDK 17. Their speed varies by up to a factor of 2, so compare only figures from one table.
*Steal* is the time that a host withheld from its virtual CPUs. [Benchmarks](../docs/benchmarks.md) defines the workloads.

## The dispatch job on separate machines

**The loss of a machine makes tasks later than 1 s.** Nothing was lost or doubled in any run, even when all five servers lost power.

Five servers and four load machines of 8 cores, 400 clients, TLS, full data and one channel. The network is a tunnel that uses the machines' own cores, so it is slower than
a real one. Commit dd74491 (0.4.0) ran three times, and release 0.3.0 twice, each with its default shard count. [The journal](separate-machines.md) has the method and the details.

```sh
bin/lockstep bench dispatch --rate 30000 --clients 400 --worker-processes 1 --warmup-s 50 --duration-s 85 --json --series \
  --servers "$SERVERS" --credential client.pem --run-id run-1 --machine-count 4 --machine-index "$INDEX"
```

Both faults hit the channel's leader: it is cut off for 8 s, and later loses power and restarts after 6 s. Each fault's figures cover 10 s. Steal is that of the worst machine.

| Version | Before the faults: p50, p99, ms | Cut off: later than 1 s | Latest task, ms | Power loss: later than 1 s | Latest task, ms | Late at other times | Steal, %: servers, load |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 88, 226 | **48,800** | 2,023 | **13,632** | 1,892 | 0 | 14, 13 |
| 0.4.0 | 87, 194 | **119,349** | 2,458 | **116,335** | 3,310 | 494 | 39, 12 |
| 0.4.0 | 122, 334 | **206** | 1,303 | **28,983** | 1,769 | 0 | 25, 33 |
| 0.3.0 | 150, 872 | 2,057 | 1,556 | 1,560 | 1,802 | 9,890 | 11, 7 |

The other run of 0.3.0, with 46% steal on one server before the faults, was 6 s behind by then, and says nothing about them. These runs do not show that 0.4.0 handles a fault better than 0.3.0.

The third run lasted 150 s, and all five servers then lost power and restarted 3 s later. Every shard had a leader 16 s after the power loss, the latest task took 18.6 s, and the backlog
was gone after 37 s. The audit of 5,538,750 tasks was clean.

## The dispatch job in 0.4.0

Release 0.3.0 (6fdd4e0) and commit 3478bec ran alternately, three times each, on one machine of 32 cores with three servers. Every audit was clean, and no task was later than 1 s.
Steal slowed the third run of 0.3.0. [The journal](where-the-time-goes.md) shows where the time goes.

```sh
bin/lockstep bench dispatch --in-flight 4096 --scale 0.25 --server-cores 0-3/4-7/8-11 --client-cores 12-31 \
  --warmup-s 40 --duration-s 15 --server-jvm-option=-Xms6g
```

| The highest rate | Tasks per second | p99, ms | CPU time per task, µs: servers | Clients | Steal, % |
|---|---|---|---|---|---|
| 0.3.0 | 54,200; 57,500; 44,400 | 322, 295, 322 | 143, 136, 165 | 250, 236, 282 | 0.46, 0.07, 9.88 |
| 0.4.0 | 87,400; 78,400; 80,700 | 83, 87, 91 | 104, 103, 111 | 177, 184, 191 | 0.08, 0.03, 1.44 |
| Ratio of the medians; its target | **1.49**; 2.5 | | **0.73**; 0.45 | **0.73**; 0.7 | |

The runs at a fixed rate compare commit 10b6eec in the same way. Every audit was clean, no task was later than 1 s, and steal was below 0.5%.

```sh
bin/lockstep bench dispatch --rate 30000 --clients 400 --warmup-s 40 --duration-s 20 --server-jvm-option=-Xms6g
```

| 30,000 tasks a second | p50, ms | p99, ms | CPU time per task, µs: servers | Clients |
|---|---|---|---|---|
| 0.3.0 | 27, 29, 38 | 43, 50, 60 | 260, 253, 259 | 302, 311, 345 |
| 0.4.0 | 28, 26, 25 | **42, 41, 36**; the target is 25 | 236, 220, 216 | 285, 256, 262 |
| Ratio of the medians; its target | | | **0.85**; 0.5 | 0.84 |

With five servers of 2 cores, the channel's leader was frozen for 6 s. These runs compare commit d529d2c in the same way. Every audit was clean, and steal was 0.02% in every run.

```sh
bin/lockstep bench dispatch --nodes 5 --clients 400 --rate 30000 --server-cores 0-1/2-3/4-5/6-7/8-9 --client-cores 20-31 \
  --warmup-s 50 --duration-s 30 --freeze-server-at 12 --target-server channel --recover-after-s 6 --server-jvm-option=-Xms6g
```

| A server freezes | Later than 1 s | Latest task, ms | p99, ms | Server CPU time per task, µs |
|---|---|---|---|---|
| 0.3.0 | 1,369; 3,400; 9 | 1,606; 1,769; 1,065 | 795, 934, 639 | 221, 221, 222 |
| 0.4.0 | **0, 0, 0** | 799, 868, 819 | 399, 440, 408 | 231, 232, 233 |

At the highest rate no part of a server dominates, and half of a blocking worker's time on JDK 17 goes to parking and waking its threads.
At 30,000 tasks a second the sockets of 400 clients take most of each cycle.

## Other faults on one machine

The command is that of the frozen server above, with the option of each row. Each row is one run, with steal below 1.5% unless noted.

| Fault | Commit | Later than 1 s | Latest task, ms |
|---|---|---|---|
| `--rebuild-server-at`; full redundancy after 10.3 s | 83c8eb2 | 0 | 606 |
| `--kill-server-at`, with a restart 6 s later, at `--scale 0.5` | 83c8eb2 | 0 | 466 |
| `--freeze-server-at`, beside `--snapshot-interval-s 15` | 83c8eb2 | 0 | 692 |
| `--slow-server-at` | dd74491 | 0 | 700 |
| `--reconnect-at` | dd74491 | 0 | 385 |
| `--rolling-restart-at`; 6% steal, and 4 s behind before the first restart | dd74491 | **99,240** | 4,080 |
| The frozen server at 60,000 a second, on servers of 4 cores | 83c8eb2 | **109,394** | 1,655 |
| The same; it reached 49,200 a second, and was 5 s behind before the fault | 82118d5 | **All** | 9,699 |

At 60,000 a second the 400 clients use 11 of their 12 cores, so a backlog hardly drains. The servers are half idle.
After `--restart-all-at` on servers of 4 cores, the job regained its rate within 11 s, and had no backlog after 23 s.
On three servers of 4 cores, with 16 clients and half the data, a [rolling upgrade](../docs/upgrades.md) with one rollback made no task late at 30,000 a second; the latest took 344 ms (82118d5).

## Beside the peers

Commit 5d57b8f with [`bin/peers`](../docs/peers.md), in runs of 6 s. Each figure is the ratio of Lockstep's rate to the peer's.

| Work | Peer | Ratio | Target |
|---|---|---|---|
| Transfers through one hub | PostgreSQL, netted in batches | **0.74; 0.73; 0.77** | 1 |
| One counter | Ratis, batched | **0.90** | 1 |
| Skewed keys | SOFAJRaft, batched | **2.11** | 3 |

[The journal](topics.md) compares topics with NATS JetStream. The whole dispatch job has not been compared with PostgreSQL on 0.4.0.

## Transactions that put, and busy keys

These figures predate the pool of threads. [The journal](key-routing.md) has their method.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| `bench put --clients 1 --in-flight 256`, per second, on 4 of 64 channels | 4,500; 5,000; 5,200 | 18,900; 27,400; 31,200 |
| The same on 1 of 16 channels in a loop | 1,700; 2,800; 3,200 | 23,200; 39,600; 38,200 |
| `simulate contention`, p99 in ms: dispatch at 30,000 a second, commits of 15 ms | 413 to 618 | 105 to 106 |
| The same, in the second in which all busy keys change | | 144 to 161 |
| Transfers among skewed keys at 100,000 a second, commits of 5 ms | Over 1,400 at 30,000 a second | 32 to 33 |

## One machine

This section and the later ones have not been measured on 0.4.0. Three servers and all clients share 32 cores. Nothing is pinned, unless the row says so.

```sh
bin/lockstep bench dispatch --clients 400 --warmup-s 30 --duration-s 8
bin/lockstep bench dispatch --scale 0.25 --warmup-s 22 --duration-s 6
PIN="--server-cores 0-3/4-7/8-11 --client-cores 12-23"
bin/lockstep bench dispatch --in-flight 4096 --scale 0.25 $PIN --warmup-s 20 --duration-s 5
bin/lockstep bench hot-counter --in-flight 1024 $PIN --warmup-s 9 --duration-s 3
bin/lockstep bench zipf --in-flight 1024 $PIN --warmup-s 9 --duration-s 3
bin/lockstep bench hot-counter --in-flight 1 $PIN --warmup-s 8 --duration-s 3
```

| Work | Per second | p50, ms | p99, ms | Server µs | Client µs | Target |
|---|---|---|---|---|---|---|
| Dispatch, 400 clients, through gateways | 30,000 | 55 | **89** | **241** | **295** | p99 of 25 ms; 150 and 170 µs |
| Dispatch, 16 clients, direct (steal 1.1%) | 30,000 | 15 | 64 | 338 | 270 | |
| Dispatch at its highest rate, pinned | **54,400** | 62 | 197 | 172 | 174 | 100,000/s |
| Swaps on one counter, pinned | 313,000 | 3.2 | 5.9 | 19 | 4.3 | |
| Swaps on skewed keys, pinned | 329,000 | 2.9 | 7.0 | 21 | 7.2 | |
| One swap at a time, pinned | 1,840 | 0.52 | 0.92 | 4,200 | 570 | |

CPU times are per operation and include the spinning of that release, which is most of the last row's. With 400 clients a task takes 3.7 packets and
7.2 KB. Swaps on one counter and on skewed keys, and the latency with 16 clients, are **worse than in release 0.1**.

| Miss | Bottleneck, from profiles of slightly earlier commits |
|---|---|
| Calm latency | A task crosses a server about 20 times, and each crossing waits for a cycle. One thread serves all sockets of a server, and with 400 clients their system calls stretch a cycle to between 1.2 and 2 ms. A read still takes a round of confirmation |
| Server CPU | The shard loops take half of it, mostly for the messages of transactions. The network thread and the followers take a sixth each |
| Client CPU | Waking a blocking handler, 2.7 times per task |
| One counter | Not established. No server thread is saturated |

## Features

About a second per row, pinned as above.

```sh
bin/lockstep bench features --server-cores 0-3/4-7/8-11 --client-cores 12-23
```

| Operation | Blocking Clojure: median ms | In flight | Asynchronous Clojure: per second |
|---|---|---|---|
| `swap!` | 0.49 | 256 | 180,000 |
| `deref` | 0.12 | 256 | 379,000 |
| Transaction on 2 refs | 1.21 | 256 | 65,700 |
| On 20 refs | 1.68 | 32 | 4,760 |
| One change to a set of 40,000 ids | 0.61 | 16 | 5,550 |
| Put, take and acknowledge | 1.42 | 256 | 61,900 |
| `alts!` on 2 channels | 1.77 | 16 | 4,590 |

## Larger clusters

On 30 servers with 120 shards, 120 channels and 2,400 clients (8f813c3), 180,000 offered tasks a second reached 158,000 and then
**fell to between 50,000 and 90,000**, in two runs that were stopped before their audit. The one loop that coordinates the busy keys was saturated.
That commit [repeated queued messages](bugs/k18-overloaded-coordinator.md); the present one does not, and is not measured at that size.
[Release 0.1](figures-0.1-scaling.md), which had no gateways, reached 21% of
linear on 30; that page has the method. One channel has one leader, so spread a higher rate over several channels.
