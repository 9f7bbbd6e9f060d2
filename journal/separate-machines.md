# Losing a machine, and not only a process

## Questions that one machine leaves

On one 32-core machine, a frozen server makes no task late at 30,000/s. Two things cannot be tried there.

1. Does that hold when a machine loses power or is cut off, so that its connections go silent, with a real network and TLS between all processes?
2. Does a power loss of all servers lose an acknowledged write? A killed process keeps its page cache, so only a machine that drops its unsynced writes tests the syncs.

The smallest cluster that answers both has five servers of 8 cores, as the target names, and four load machines of 8 cores: the 400 clients need 8 fast cores on loopback, and more with TLS and a network.
Release 0.3.0 runs on the same machines.

## Answers

1. **Not at first; [mostly, after a fix](#second-question-where-does-the-time-after-the-election-go).** All six faults of commit dd74491 made tasks late: 206 to 119,349 of them, the latest after 1.3 to 3.3 s. The hosts withheld much CPU time, so the result on dedicated machines is unknown.
2. **None was lost** in the one power loss of all servers that was tried. The audits of all five runs were clean.

## Method

The machines were AMD EPYC virtual machines on shared hosts, with OpenJDK 17. Their network is a tunnel with a round trip of at least 2 ms and an MTU of 60,000 bytes. In a sample of run 2, the tunnel's
processes took about one core of each machine. Such machines differ in speed by up to a factor of 2.

Each run had a new cluster, with `-Xms6g -Xmx12g` and its version's default shard count: 16 for dd74491, and 64 for 0.3.0 (6fdd4e0). Run 4 lasted 150 s.

```sh
bin/lockstep bench dispatch --rate 30000 --clients 400 --worker-processes 1 --warmup-s 50 --duration-s 85 --json --series \
  --servers "$SERVERS" --credential client.pem --run-id run-1 --machine-count 4 --machine-index "$INDEX"
```

- `lockstep locate` named the channel's leader 4 to 10 s before each fault. It ran on a load machine, for 3 to 4 s. The server logs confirm that each fault hit that leader.
- *Cut off:* all packets to and from the machine are dropped for 8 s, from second 14 to 17 of the measured interval.
- *Power loss:* the machine is cut off, its processes are killed, and the unsynced writes of its data directory are dropped; no block of 4 KiB is torn. After 6 s it is connected again, and the server starts without
  its marker in `/dev/shm`, as after a reboot. This starts at second 47 to 53.
- A fault's figures are from the series, from 1 s before it to 9 s after it. The figures before the faults are those of the first 10 s.
- Steal is from each machine's `/proc/stat`, over the first 85 s.

## Results

| Run | Version | Before the faults: p50, p99, ms | Cut off: late tasks; latest, ms | Power loss: late tasks; latest, ms | Other times: late tasks; latest, ms | Steal, %: servers | Load machines |
|---|---|---|---|---|---|---|---|
| 1 | dd74491 | 88, 226 | 48,800; 2,023 | 13,632; 1,892 | 0; 721 | 6 to 14 | 1 to 13 |
| 2 | 0.3.0 | 5,800, 10,027 | all; 11,731 | all; 5,538 | 1,640,286; 13,697 | 2 to 24 | 0 to 7 |
| 3 | dd74491 | 87, 194 | 119,349; 2,458 | 116,335; 3,310 | 494; 2,015 | 1 to 39 | 1 to 12 |
| 4 | dd74491 | 122, 334 | 206; 1,303 | 28,983; 1,769 | 0; 897 | 2 to 25 | 1 to 33 |
| 5 | 0.3.0 | 150, 872 | 2,057; 1,556 | 1,560; 1,802 | 9,890; 2,982 | 2 to 11 | 3 to 7 |

**Run 2 proves nothing about the faults,** because it was still in the backlog of its warm-up. The servers were the likely limit: two had 35% and 46% steal in the first 10 s, and one was only 16% idle in a sample of 2 s.
The load machines were about half idle, and their busiest thread used 63% of a core.

Run 5 had 1,875 late tasks in its first 8 s, before any fault, and 8,015 from 24 s after the power loss, when the restarted server began to lead shards again. In the faults themselves it had fewer late tasks than five of
the six faults of dd74491, and it also had the least steal. One such run cannot separate the version, the shard count and the hosts. The runs show no gain of dd74491 in a fault, and do not exclude a regression.

### Where the time goes

Times are from the start of the command that injects the fault, which takes 0.3 s.

| Run | Fault | The channel has a leader, s | All shards have one, s | Time below a quarter of the rate, s | Late tasks |
|---|---|---|---|---|---|
| 1 | Cut off | 0.75 | 0.75 | 1.0 | 48,800 |
| 1 | Power loss | 0.41 | 0.77 | 1.0 | 13,632 |
| 3 | Cut off | 0.50 | 0.62 | 0.8 | 119,349 |
| 3 | Power loss | 0.53 | 1.80 | 1.8 | 116,335 |
| 4 | Cut off | 0.61 | 0.64 | 0.4 | 206 |
| 4 | Power loss | 0.60 | 0.90 | 1.0 | 28,983 |
| 5 | Cut off | 0.47 | 0.65 | 0.4 | 2,057 |
| 5 | Power loss | 0.44 | 0.57 | 0.4 | 1,560 |

- The job stalls until the last shard has a leader, and not only the channel's. On dd74491 that election ended up to 1.3 s after the first one; in run 5, up to 0.2 s. The cause is not known. In run 2, 0.3.0 also needed 0.95 s.
  We suspected that followers now take turns receiving entries, so that the preferred candidate more often lacks some. The simulator does not support that: with
  `simulate contention --pattern task --commit-ms 15 --cycle-us 700 --clients 40 --rates 1000,6000,6000,6000,6000 --power-loss-at 3`, the latest task after the loss took 536 to 576 ms, against 585 to 595 before that change (three seeds).
  A pre-vote that is refused or unanswered is repeated only after 125 to 250 ms, which fits the steps between the elections; that is from reading the code.
- In run 3 the server with 39% steal won the channel after the first fault. The job then ran at about the offered rate for 2 s, so its backlog stayed. That server also won the two slow elections after the power loss,
  and 259 handlers failed fast; the logged ones name the shard that was elected last.
- The machines were 30 to 50% busy over a run, steal not included.

### All servers lose power

At second 87.5 of run 4, all five servers lost power within 1.5 s, and were started 3 s later, without their markers. Every shard had a leader 15.7 s after the power loss. No task completed for 11.8 s, the latest took 18.6 s, and
1,073,303 were late. The job then ran at over 50,000/s, and the backlog was gone 37 s after the power loss. In the whole run 54,131 handlers failed fast. The audit of 5,538,750 tasks found nothing lost or doubled,
no redelivery and no unanswered task. No server logged an error in any run.

## Second question: where does the time after the election go?

In run 1 every shard had a leader 0.45 s after the cut, yet the latest task took 2 s. One machine does not show this: its latest task takes 0.8 s, and with a proxy for the round trip it only runs out of cores.
The simulator gives 0.55 s. So only separate machines can tell which step of a task waits, and whether 0.3.0 waits less. Five servers and six load machines answer that, with the time of every step of every task.

### The trace

Commit 99452437 ran for 105 s, and each server in turn was cut off for 6 s. The workers' attempt logs were summed per 100 ms of each step's end. Steal was 2 to 9% on the servers, and 2 to 20% on the load machines.

| Cut | The last election after the first detection, ms | Most connections of a survivor | Late tasks | Latest task, ms |
|---|---|---|---|---|
| 1 | 89 | 292 | 10 | 1,098 |
| 2 | 361 | 457 | 4,784 | 1,442 |
| 3 | 373 | 441 | 2,899 | 1,540 |
| 4 | 465 | 459 | 6,962 | 1,573 |
| 5 | 644 | 458 | 8,015 | 1,925 |

In the four bad failovers nearly all 400 clients connected to every survivor. Meanwhile reads took 300 to 400 ms even on shards that had a leader, elections on different shards ended at the same instant, and the job resumed about 250 ms
after the last of them. A client that had no leader for 155 ms connected to the replicas of that shard, in case its gateway was the cause. The comment in the code said that an election does not last so long. But nodes detect a failure up to 170 ms
apart, and then up to 800 TLS handshakes ran in cold code, on the servers and clients that had to finish the failover. The 160 clients that had used the lost server also replaced their standby at once.
Runs on one machine missed this, because they have no TLS.

### Options

| Option | Verdict |
|---|---|
| **Search after 635 ms, or after 155 ms if the gateway reports the shard as unreachable** | Kept. Servers relay around a cut link, so the search is a last resort |
| **Replace a standby after 1 to 4 s** | Kept. A second failure in that time costs one handshake more. The two changes were not measured apart |
| Repeat a refused pre-vote sooner | Not built. This was the wrong guess above: a log of every vote shows that a refused pre-vote is answered again as soon as the voter detects the failure |
| Load all classes at the start | Not built. A survivor loads only 20 to 41 classes in the second of a failover |

### Results

These runs had a second set of machines, in this order, with `--duration-s 70`; the first with 105. Both faults hit the channel's leader, as in the method above. Every audit was clean.

| Commit | Cut off: late tasks; latest, ms | Power loss: late tasks; latest, ms | Late in the whole run | Steal, %: servers | Load machines |
|---|---|---|---|---|---|
| The fix, with a log of votes; five cuts, one of each server | 0; 700, 516, 618, 520, 561 | | 0 | 3 to 11 | 3 to 15 |
| 2156d28f, the fix | 1,198; 1,769 | 0; 868 | 1,299 | 4 to 33 | 5 to 47 |
| 99452437, before it | 0; 758 | 74; 1,253 | 74 | 3 to 18 | 9 to 45 |
| 2156d28f | 0; 643 | 0; 680 | 0 | 1 to 19 | 8 to 17 |
| 0.3.0 | 0; 922 | 0; 831 | 0 | 2 to 7 | 1 to 11 |
| 2156d28f | 0; 885 | 0; 565 | 0 | 2 to 18 | 3 to 14 |

- In the 16 s from the one bad cut, a server had 46% steal and a load machine 67%. Its elections took 125 ms, no client searched, and 23 tasks were late before the cut.
- **The control does not show the gain.** On these machines the elections of 99452437 were quick enough that no client searched: no server had over 314 connections. The evidence for the fix is the trace, and that in 11 faults
  with the fix no server had over 371 connections, against about 450 in a search. The first set of machines was gone by then.
- 0.3.0 has no late task either on machines with so little steal. On the first set, with 59% steal on one load machine, it fell behind at the first cut and stayed 4 to 19 s behind.
- What remains is the host: a machine that loses half of its CPU time is a second fault, and a load machine's own tasks are late whatever the servers do.

## Earlier measurements

Five servers and eight load machines of 8 cores, 400 clients, TLS, full data and one channel. The network is a tunnel with a round trip
of 3 to 7 ms under this load. Steal was 11% on the load machines.

```sh
bin/lockstep bench dispatch --rate 30000 --clients 400 --worker-processes 1 --warmup-s 40 --duration-s 110 \
  --servers "$SERVERS" --credential client.pem --run-id run-1 --machine-count 8 --machine-index "$INDEX"
```

The events of each commit follow each other in one run. Each row has the worst window of 10 s.

| Commit | Event | p99, ms | Latest task, ms | Later than 1 s |
|---|---|---|---|---|
| 56ee126 | None; the p50 is 76 to 81 ms | 119 | 182 | 0 |
| | A server loses power, and restarts 6 s later | 1,036 | 1,400 | **3,789** |
| | A server is cut off for 8 s | 851 | 1,146 | **349** |
| | The link between two servers is cut for 10 s | 309 | 708 | 0 |
| 69f08ad | The channel's leader is killed, and restarts 6 s later | 1,703 | 2,179 | **33,516** |
| | It runs for 20 ms of every 100 ms, for 14 s | 733 | 1,011 | **2** |
| | It is killed, and returns with an empty disk; healthy after 9 s | 901 | 1,253 | **1,305** |
| | The cluster grows to 7 servers and shrinks to 5 | 325 | 585 | 0 |
| | A rolling restart | 573 | 958 | 0 |
| | All 400 clients reconnect | 610 | 868 | 0 |

On 56ee126 a task took 291 µs in the servers, sampled for 10 s, and 393 µs in the clients. The [network floor](../docs/benchmarks.md#the-network-floor)
had a p99 of 42 ms on other machines of this kind; the target is twice the floor.
