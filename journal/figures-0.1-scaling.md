# Scaling of release 0.1

**Replaced.** [Performance](../docs/performance.md) has the figures of later releases.

Lockstep misses its scaling targets on the hardware below. On 30 servers the dispatch job reaches 21% of linear, or 32% with
few clients, and transfers on uniform keys reach 42%. Every run in the tables passed its audit.

The servers are virtual machines of 8 cores, with a tunnelled network whose round trip is at least 2 ms, and 7 to 50 ms
under load. **Speeds vary between runs**, and processors by up to a factor of 2. The hosts also take CPU time from the machines
(*steal*), so all runs but the two marked † had their servers on the machines with the least steal. Most runs overlapped with another, on other machines.

Each figure is from one run on commit 471b1c8, with mutual TLS and default server settings and JVM options, unless it names another
commit. Each load machine runs the [same command](../docs/benchmarks.md#load-from-several-machines).

## Throughput by cluster size

![Throughput against cluster size](scaling.svg)

For every 5 servers there are 20 shards and 6 load machines of 8 cores. Clients, data, channels and operations in flight grow
in proportion too. *Of linear* compares with the best run on 5 servers; the target is 80%. The commands for 5 servers:

```sh
bin/lockstep bench dispatch --rate 76000 --clients 400 --scale 1 --channels 20 --channel-exponent 0 \
  --counted-share 0 --worker-processes 2 --warmup-s 60 --duration-s 20
bin/lockstep bench transfer --pattern uniform --in-flight 32768 --clients 72 --refs 50000 --warmup-s 35 --duration-s 15
```

The dispatch runs have no counter. The first held its rate, with a p99 of 545 ms and 5 tasks later than 1 s; the others are overloaded.
The run with 288 clients has no counterpart with few clients on 5 servers, so its percentage is probably too high.

| Servers | Clients | Tasks offered | Completed | Of linear | Most steal on a server |
|---|---|---|---|---|---|
| 5 | 400 | 62,000/s | 62,000/s | | 0.5 cores |
| 5 | 400 | 76,000/s | 68,000/s | | 0.7 cores |
| 15 | 1,200 | 90,000/s | 72,700/s | 36% | 1.2 cores |
| 30 † | 2,400 | 90,000/s | 69,000/s | 17% | 4.1 cores |
| 30 | 2,400 | 95,000/s | 86,900/s | 21% | 0.9 cores |
| 30 | 288, or 8 per load machine | 135,000/s | 130,800/s | 32% | 0.8 cores |

| Servers | Clients | Transfers completed | Of linear | p50, p99 |
|---|---|---|---|---|
| 5 | 72 | 217,000/s | | 129 ms, 449 ms |
| 15 | 216 | 393,000/s | 60% | 213 ms, 700 ms |
| 30 | 432 | 551,000/s | 42% | 299 ms, 1.1 s |

## Losing a server at peak

The lost server stays down. Its power is cut a little over 20 s into the measured interval.

| | 400 clients on 60 machines | Ten times the data and clients |
|---|---|---|
| Servers | 5, with 64 shards | 15, with 60 shards |
| Load machines | 60 of 2 cores, with 360 processes: 300 of one worker each, and 60 that share 100 producers | 18 of 8 cores, with 4,000 clients in 54 processes |
| Options | `--rate 30000 --clients 400 --worker-processes 5 --warmup-s 60 --duration-s 70` | `--rate 45000 --clients 4000 --scale 10 --channels 30 --channel-exponent 0 --counted-share 0.0667 --worker-processes 2 --warmup-s 70 --duration-s 50` |
| Rate | 30,000/s | 45,000/s (target: 300,000/s), with 3,000 counter swaps/s (target: 20,000) |
| Before the loss: p50, p99 of each 10 s (target: p99 of 25 ms) | 172–209 ms, 332–457 ms | 211–226 ms, 594–717 ms |
| Power loss | The channel's leader | One server |
| Afterwards: p99 of each 10 s | 885 ms, then 367–469 ms | 1.5 s, 1.3 s, then 733 ms |
| Tasks later than 1 s (target: none) | 680 of 2,100,000, all in the 10 s of the loss; the latest took 1.5 s | 39,099 of 2,250,000, of which 274 before the loss; the latest took 2.9 s |

**Another run † with 400 clients on 60 machines did not hold the rate**, even before the loss. It completed 18,000/s before the loss of
the channel's leader, 6,000/s and 15,000/s in the next two windows of 10 s, and then 19,000 to 25,000/s. Every task was late, by up to 72 s,
and the audit passed. It ran beside the other run marked †, and its servers had up to 1.1 cores of steal; the cause was not isolated.

The 2-core machines run their JVMs with `-XX:TieredStopAtLevel=1`, and their workers with `-XX:+UseSerialGC -Xmn32m`.

Two runs with 4,000 clients are from commit 3e9e43e, without TLS, and were stopped without an audit. 20 servers did not hold 55,000/s.
On 60 servers the rate peaked near 39,000/s and then collapsed as the offered load rose further, with false failure detections and timeouts.

## What limits it

| Limit | Evidence | What helps |
|---|---|---|
| Packets. Each client has a connection to each server, so in a large cluster few messages share a packet | The same 30 servers complete 1.5 times as many tasks with 288 clients as with 2,400. With 2,400, each of three sampled servers receives 8,000 to 17,000 frames a second from clients, and nearly as many bare acknowledgements. A server's single-threaded tunnel uses 64% to 91% of a core, while the median shard loop uses 31% | Fewer clients: share one per process. A network that handles more packets per machine |
| Heartbeats | Each client costs each server two incoming packets a second, even when idle (commit 3e9e43e) | Fewer clients |
| Hot keys. A lock lasts two commits, so slow commits lower a key's rate | With 288 clients, a round trip between the 30 servers takes 18 to 33 ms. The loop of shard 0, which coordinates contended keys, is 84% busy, and the median loop 34%. Uniform transfers run 4 times as fast there | A faster network; fewer transactions that join two hot keys |
| One channel has one leader | At 30,000/s its server sends about twice as many bytes as the others, and the busiest tunnel uses 81% of a core | More channels |

Add servers for data, or when most shard loops are busy. More servers do not relieve these limits.

## Many servers on one machine

```sh
bin/lockstep bench dispatch --nodes 9 --shards 36 --rate 2000 --scale 0.1 --clients 40 --worker-processes 2 --channels 4 \
  --warmup-s 40 --kill-server-at 15 --server-jvm-option=-Xmx1g --server-property event-loop-count=1 --tls
```

On commit a00752c, on 10 cores shared with other work, this had a p99 of 350 ms. No task was later than 1 s; the latest took 700 ms.
