# Figures of 0.3.0 against 0.2.0

**Replaced.** [Performance](../docs/performance.md) has the figures of later releases.

Commits f9c4bf4 (0.2.0) and 0102945 ran alternately, three times each, on one machine of 32 cores. Every run kept up,
had a clean audit, and made no task later than 1 s.

```sh
bin/lockstep bench dispatch --rate 30000 --duration-s 30 --kill-server-at 15
```

| Release | p50, ms | p99, ms | Maximum, ms | CPU time per task, µs: servers | Clients |
|---|---|---|---|---|---|
| 0.2.0 | 16, 26, 86 | 158, 120, 332 | 532, 371, 578 | 230, 192, 195 | 256, 267, 325 |
| 0.3.0 | 22, 24, 28 | 58, 103, 150 | 179, 268, 406 | 203, 207, 204 | 265, 284, 288 |

The runs of each row are in the order of their steal, which was 21% in the last of 0.2.0 and at most 2.3% in the others.

## The dispatch job after the fixes that followed 0.3.0

Release 0.3.0 (6fdd4e0) and two later commits ran alternately, three times each, on one machine of 32 cores with three servers. Every audit was clean.
A task costs about as much as it did. [The journal](where-the-time-goes.md) shows where its time goes.

```sh
bin/lockstep bench dispatch --rate 30000 --clients 400 --warmup-s 30 --duration-s 30 \
  --kill-server-at 12 --target-server channel --server-jvm-option=-Xms6g
```

| The channel's leader is killed | Steal | p50, ms | p99, ms | Later than 1 s | CPU time per task, µs: servers | Clients |
|---|---|---|---|---|---|---|
| 0.3.0 | 0%, 0%, 8% | 33, 35, 65 | 537, 281, 963 | **59, 2, 8,269** | 202, 206, 211 | 320, 321, 390 |
| 1f10840 | 0%, 0%, 15% | 33, 35, 643 | 512, 459, 2,671 | **30, 4, 354,900** | 200, 201, 203 | 327, 333, 439 |

```sh
bin/lockstep bench dispatch --in-flight 4096 --scale 0.25 --server-cores 0-3/4-7/8-11 --client-cores 12-31 \
  --warmup-s 40 --duration-s 15 --server-jvm-option=-Xms6g
```

| The highest rate; steal below 2% | Tasks per second | CPU time per task, µs: servers | Clients |
|---|---|---|---|
| 0.3.0 | 52,000, 50,700, 55,900 | 154, 151, 142 | 263, 259, 242 |
| 452156c | 55,800, 51,600, 55,500 | 132, 146, 137 | 242, 257, 250 |

## Transactions that put, and busy keys

Transactions that put are much slower than in 0.2.0. One client of `bin/lockstep dev` kept 256 calls of `dosync-async` in flight. Each incremented one of 500 atoms
and put on random channels with sliding buffers of 1,000. Each column took 4 s, after a warm-up of 12 s. Commits f9c4bf4 and 69d9e75 ran alternately, three times each.

| Transactions per second | On the only channel | On 1 of 16 channels | On 4 of 64 channels |
|---|---|---|---|
| 0.2.0 | 36,500 to 45,100 | 24,400 to 26,400 | 20,400 to 22,600 |
| 0.3.0 | **12,600 to 13,700** | **3,700 to 4,100** | **3,600 to 3,700** |

The figures of commit 1a4e333 and those on separate machines predate the rule that a coordinator owns a key of its transaction. In single runs of
`simulate contention` at 30,000 a second, that rule raised the p99 of dispatch from 37 to 39 ms with commits of 5 ms, and
**from 98 to 643 ms** with commits of 15 ms. The p99 of transfers among skewed keys rose **from 41 ms to between 2 and 3 s**.

## Costs of the fixes

These held for 0.3.0 against 0.2.0. Release 0.4.0 has changed busy keys, restarts, transducers and `alts!` again.

- A coordinator now owns a key of its transaction, which makes transactions on many busy keys much slower.
- Transactions that put on one channel conflict as on one ref. The peak rate of transactions that put is [3 to 7 times lower](#transactions-that-put-and-busy-keys).
- A transaction that puts on several channels returns once the unbuffered ones have had a taker. A timeout before that has an unknown outcome.
- A transaction is submitted again if it puts behind its thread's pending puts in a helper or a branch, or if its `held?` of a keyword or a copy is false.
- Polls and puts wait for the rest of a transducer's step of over 4 MiB.
- `/readyz` reports an unreachable address 8 failure timeouts later, and fails on a new node while a shard lacks a member.
- With 7 servers on 4 busy cores, dispatch at 150 tasks a second has a median of 48 to 61 ms instead of 14 to 15, and recovers 1 to 5 s later from a lost majority.
- If a peer refuses connections without having announced its exit, a restart of over 3.75 s can wait for that peer, or for `force`.
- While a server is down, a restarted one rejoins after 4 s, but at least 8 and at most 16 failure timeouts. A machine that reboots meanwhile waits for it, or for `force`.
- A consumer with `:max-attempts` or `:dead-letter` commits the start of each run, so it needs more `:concurrency` for the same rate.
- `close!` waits one round trip for another client whose transducer can hold inputs, or 5 s if that client is silent.
- `min-wal-size` defaults to at most half of the heap, so a heap below 1 GiB takes more snapshots. So does a WAL of very small entries.
- A server that is short of disk deletes its quarantine before the rebuild ends, if every shard has a majority elsewhere. One whose replicas do not fit stays behind.
- A transducer's outputs that wait for room when their session expires can overfill the buffer.
- Large shards load one at a time, and a shard that fits on no further node stays on fewer replicas.
- Loaded code can take one more code pool of heap while a call waits for its bundles.
- During a fault, the timeout clause of an `alts!`, and operations on its local channels, can be up to 2 s late.
- The first comparison with a stored comparator takes a client about 0.9 s, and a server starts 0.6 s later.
