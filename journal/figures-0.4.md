# The runs behind the figures of 0.4.0

[Performance](../docs/performance.md) summarizes these runs of commit 3076b77. This page has the commands and figures that it leaves out. Every audit was clean.

## Commands

```sh
PIN="--server-cores 0-3/4-7/8-11 --client-cores 12-31"
RTT="--nodes 5 --round-trip-ms 5 --server-cores 0-2/3-5/6-8/9-11/12-14 --proxy-cores 15-20 --client-cores 21-31"
bin/lockstep bench dispatch $RTT --rate 30000 --scale 0.1 --warmup-s 35 --duration-s 10
bin/lockstep bench transfer $RTT --pattern zipf --rate 50000 --warmup-s 25 --duration-s 10
bin/lockstep bench dispatch $PIN --mode async --scale 0.25 --server-jvm-option=-Xms6g --warmup-s 25 --duration-s 10 --in-flight 64000
bin/lockstep bench dispatch --nodes 7 --rate 30000 --scale 0.1 --clients 100 --warmup-s 60 --duration-s 30 \
  --lose-majority-at 2 --recover-after-s 10 --publish captured
bin/lockstep bench dispatch --nodes 5 --scale 0.05 --server-jvm-option=-Xmx512m --server-cores 0-3/4-7/8-11/12-15/16-19 --client-cores 20-31 \
  --backlog-mib 2560 --kill-server-at 5 --recover-after-s 5 --rebuild-server-at 25 --warmup-s 25 --duration-s 260
bin/lockstep bench dispatch $PIN --rate 30000 --scale 0.1 --server-jvm-option=-Xms6g --warmup-s 30 --duration-s 8 --publish captured
FIVE="--nodes 5 --clients 400 --rate 30000 --server-cores 0-1/2-3/4-5/6-7/8-9 --client-cores 20-31 --server-jvm-option=-Xms6g"
bin/lockstep bench dispatch $FIVE --warmup-s 50 --duration-s 40 --target-server channel --recover-after-s 6 \
  --reconnect-at 3 --slow-server-at 12 --kill-server-at 26
bin/lockstep bench dispatch $FIVE --warmup-s 45 --duration-s 170 --rolling-restart-at 2
bin/lockstep simulate contention --seed 1 --commit-ms 15 --rates 3000,30000,30000,30000,30000,30000,30000 --new-keys-at 6
bin/lockstep simulate contention --seed 1 --pattern ZIPF --rates 10000,100000,100000,100000,100000
PEERS="bin/peers --best --native-warmup-s 5"
$PEERS --rows dispatch --warmup-s 30 --duration-s 8
$PEERS --rows hub,hot-counter,zipf --warmup-s 14 --duration-s 5
$PEERS --rounds 1 --rows topic,channel,latency,failover,freeze --warmup-s 10 --duration-s 4
```

The steady figures of `simulate contention` are those of second 5. In second 2, when the rate rises tenfold, the p99 was 166 to 177 ms for dispatch and 119 to 183 for transfers.

## Details

| Run | Per second | p50, p99, latest, ms | Server, client µs | Steal, % |
|---|---|---|---|---|
| Frozen server, 0.4.0 | 29,825 | 57; 950; 1,671 | 218, 284 | 7.17 |
| | 29,999 | 26; 399; 926 | 236, 292 | 0.5 |
| | 29,993 | 20; 395; 848 | 229, 261 | 0.15 |
| Frozen server, 0.3.0 | 26,001 | 7,602; 13,828; 17,302 | 255, 316 | 7.59 |
| | 25,014 | 13,435; 17,039; 19,530 | 260, 319 | 11.33 |
| | 27,686 | 485; 3,047; 3,981 | 242, 296 | 1.0 |
| Round trip of 5 ms, dispatch | 29,999 | 60; 76; 115 | 261, 227 | 0.09 |
| The same, transfers | 50,009 | 21; 34; 70 | 113, 36 | 0.02 |
| Asynchronous, 4,096 in flight | 102,100 | 35; 91; 206 | 89, 66 | 0.08 |
| The same, 64,000 | 74,973 | 229; 5,341; 11,076 | 121, 76 | 0.03 |
| Lost majority of one shard without moved keys | 29,988 | 36; 13,042; 15,335 | 390, 409 | 0.04 |
| The same with `--nodes 10 --lose-pool`: two shards, 217 moved keys, needed by 33% of the tasks | 20,274 | 26,477; 33,161; 35,652 | 638, 510 | 6.02 |
| The same, 120 moved keys | 20,823 | 5,931; 19,530; 30,278 | 636, 585 | 1.19 |
| Without events | 30,003 | 13; 20; 34 | 195, 225 | 0.29 |
| | 29,997 | 12; 17; 28 | 203, 229 | 0.05 |
| With `--publish captured` | 29,997 | 14; 21; 33 | 211, 216 | 0.05 |
| | 29,993 | 13; 19; 27 | 205, 214 | 0.02 |
| Fixed rate, 400 clients, 0.4.0 | 30,008 | 24; 34; 72 | 229, 264 | 0.02 |
| The same, 0.3.0 | 29,993 | 27; 42; 80 | 253, 303 | 0.04 |
| Reconnection, slowed server and kill | 29,999 | 20; 270; 647 | 233, 263 | 0.01 |
| Rolling restart | 29,999 | 22; 124; 522 | 241, 244 | 0.01 |
| Frozen server at 60,000 a second | 59,384 | 477; 1,294; 1,614 | 170, 185 | 0.08 |
| Catch-up of subscriptions | 30,001 | 23; 627; 1,835 | 316, 276 | 1.25 |

With `--lose-pool` on seven servers, `bench` refused the fault: each majority of that pool was also one of the channel's or the counter's shard.
In the first run on ten servers all 900,000 tasks were late, also those of the 2 s before the fault; in the second, 791,315.
A third run, of 7b94829a with `--warmup-s 75 --lose-majority-at 8`, had 6% steal and was calm before the fault. Of the tasks that needed no lost shard, 47% were timely. The median rose to 1.5 s in the first 2 s of the outage,
when dependent tasks hold the handlers, and then fell by only 0.1 s a second.
At their CPU time per task, 30,000 tasks a second need more than the 32 cores. So these runs miss the target, but do not show whether the lost pool is the cause.

| Peers, per second | Lockstep | Peer |
|---|---|---|
| Dispatch | 76,577; 90,524; 91,012 | 48,320; 50,141; 47,837 |
| Hub | 104,267; 91,309; 91,662 | 138,189; 130,970; 132,710 |
| One counter | 465,020; 426,141; 414,172 | 566,268; 457,200; 465,726 |
| Skewed keys | 372,490; 402,860; 432,344 | 189,078; 162,306; 191,256 |

## Not run on this commit

A rebuild at full data, `bench put`, `bench features`, one task at a time, JDK 25, and the comparison with 2f7e9b5. [The earlier figures](figures-before-0.4.md) have the first three.
