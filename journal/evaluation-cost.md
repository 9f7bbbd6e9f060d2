# The cost of evaluating, applying and storing

## Problem

A profile of the dispatch job at 4f8c142 put 41% of the servers' CPU time outside the network: applying entries on followers 11%,
derived codecs 8%, G1 6%, the WAL 6%, evaluating calls 5% and snapshots 5%. One event loop limited the hot counter. One change
to a set of 40,000 ids cost as much as the whole set. An empty `dev` cluster held gigabytes and a quarter of a core.

## Method

The machine had 32 virtual cores, no hardware counters, and a load average of 50 to 150 from other work, so rates from end to end say little.
Most figures come from a program that drives one shard's leader and follower in one thread, with the real sandbox and the servers' JVM options
on JDK 17. The leader's time includes decoding the request and encoding the entry and the replies. A figure is the thread's CPU time
per swap in the best 20 ms of 200. The variants ran at the same time, each in two processes, and both are shown.

| Case | Work |
|---|---|
| Counter | `inc` on one atom |
| Zipf | One field of a map of 120 bytes, in 100,000 atoms |
| Map | Five updates of a map of ten keys, with a validator and four watchers |
| Set | One `disj` and one `conj` in a set of 40,000 integers |

## One swap

Nanoseconds on the leader. Other changes landed between the groups, so compare only within one.

| Change | Counter | Zipf | Map |
|---|---|---|---|
| Before | 1,093, 1,097 | 2,097, 1,970 | 4,460, 4,342 |
| Results in a ring buffer, differences applied in place, no atomic operation per command (measured together) | 1,003, 955 | 1,895, 1,831 | 4,460, 4,262 |
| Before | 1,014, 1,090 | 1,839, 1,932 | 4,266, 4,426 |
| A repeated call is decoded once | 799, 854 | 1,828, 1,908 | 4,021, 4,209 |
| Before | 796, 804 | 1,747, 1,773 | 3,971, 3,905 |
| Generated codecs | 768, 772 | 1,687, 1,686 | 3,892, 3,805 |
| Before | 794, 800 | 1,792, 1,855 | 3,891, 4,116 |
| Index loops instead of iterators: 200 bytes less | 736, 788 | 1,767, 1,784 | 3,999, 3,940 |

The first change also took the follower from 156 and 139 ns to 92 and 92 for the counter, which has no differences and so shows the ring
buffer alone. For Zipf it went from 521 and 483 ns to 406 and 389, and from 617 to 475 allocated bytes.

A bundle remembers one of every 64 calls that have no state of their own. Remembering each call would make all event loops write one cache line.

What remains is flat: about 40 small objects per swap, and no method above 12% of the time.
`bench features --only watched-map`, with 20 s of warm-up, gave 66,173 swaps a second at a load average of 80, with the leader's shard loops using two thirds of a core.

A follower now loads a bundle when it applies `InstallBundle`, so that a new leader has it. That was not timed. The JIT still meets the code only when it runs.

## Codecs

Method handle trees shared one list loop, whose calls were megamorphic, and a sealed interface looked its records up in a `ClassValue`.
That machinery was about 30% of the codecs' samples in the dispatch job. Each record now has a generated class.
On 2,000 random log commands, link messages and client messages, with identical bytes:

| | Method handles | Generated classes |
|---|---|---|
| Write, ns per message | 101, 105 | 68, 69 |
| Read, ns per message | 92, 97 | 67, 76 |
| The first 200,000 messages, ms | 611, 571 | 285, 293 |

## Large values

The leader already kept a large, busy value decoded. It now also keeps where each node of its tree is in the bytes, and copies the
ranges of the nodes that the new value shares. A search for anchors then finds the difference again, from the bytes alone. Passing the
copied ranges on would save that search, but would tie the log's format to the evaluator, and help no value that is not cached.

The Set case went from 2,234 to 118 µs on the leader, and from 18 to 22 µs on a follower, in one run each. The log grows by 1/128 of the value
instead of all of it. The cost is still linear, at the speed of copying memory: the value is one array, which is copied about seven times.
`bench features --only 40000` gave 4,204 transactions a second with 16 in flight, at a load average of 90.

A difference is padded because batches, backpressure and checkpoints all count bytes. Without padding, 30 bytes of log could take
milliseconds to apply.

### What remains linear

Large differences are now applied in place if the size changes by a few bytes, and the encoder reuses its large buffer through a weak reference.
That leaves two of four arrays per change on the leader, and none on a follower. `swap-void!` omits the result. The median change of one entry, with a cold cluster, in ms:

| | Map of 64 KB | Map of 4 MB |
|---|---|---|
| `swap!`, before | 2.0 | 31.8 |
| `swap-void!`, before | 1.4 | 7.5 |
| `swap!`, after | 3.5 | 38.5 |
| `swap-void!`, after | 1.9 | 8.1 |
| `swap!`, after, on a busier machine | 8.8 | 43.7 |
| `swap-void!`, after, on a busier machine | 4.9, 7.2 | 12.8, 11.5 |

The guess that allocation dominates was not confirmed: the two changes show no gain in latency.

A `swap!` whose cost does not grow with the value needs three further changes, none of which is built: a stored value in chunks, a reply that is a difference from the
client's last one, and a decoder that shares nodes with the previous value. A lazily decoded map was rejected, because it would not be a `PersistentHashMap`.

`bench features --only 'unrelated-atoms(/|-40000)'` changed the set of 40,000 ids 7,335 times a second, in one run before those two changes. The p90 of atoms on all shards
was 0.88 ms, against 0.84 ms alone. On the set's own shard it was 4.5 ms, because the 16 changes in flight keep that loop busy.

## G1

A few thousand cards of the tables are modified constantly, and concurrent refinement cleaned them after every write. JDK 17 starts
refining at `ParallelGCThreads` times `G1UpdateBufferSize` cards. The direct option for that threshold was removed in JDK 20, so the buffer size
sets it. Two dispatch runs at the same time, both with a backlog, at 5,300 and 5,500 tasks a second:

| | Default | Buffers of 8,192 cards, 40% of the pause goal |
|---|---|---|
| Refinement, share of the servers' samples | 1.5% | 0 |
| Collector threads | 2.7% | 2.1% |
| Cards scanned per pause | 10,000 to 11,000 | 14,000 |

The default is now these buffers with 20% of the pause goal. **The effect on pauses is unmeasured:** they took 20 to 170 ms in both runs, mostly
waiting for a core. In a later run with a long backlog, refinement was back at 2.1%.

## An idle server

| Three `dev` servers | Before | After |
|---|---|---|
| Resident, with the launcher | 2,410 MiB | 950 to 980 MiB |
| The sandbox's watchdog | 635 wake-ups a second, 4.6% of a core | 3, 0.05% |
| The disk sampler | 65, 0.9% | 3, 0.1% |

The initial heap was 15% of the machine in huge pages, and the garbage of the start touched it. It is now 192 MiB.

The event loops still take 18% to 28% of a core in all, at 2,200 to 3,500 wake-ups a second. Most of that is the wake-ups themselves, which cost about 80 µs
on the loaded machine. The compiler adds 3% to 25% in the first minute. The cluster was ready after 5.8 to 7.4 s, at load averages of 60 to 90.

## What did not help

| Tried | Result |
|---|---|
| Four settings of the allocation prefetch | Counter 1,316 to 1,514 ns against 1,409; within the noise |
| A young generation of 8 MiB, to stay in the cache | Counter 1,692 ns |
| The parallel collector | Counter 1,452 ns against 1,490, Zipf 3,068 against 2,872 |
| Uncommon traps, which `failover.md` turned off | 5% to 8% faster, in one run. Not worth the recompilation at a failover |
| A variable-length integer loop that the JIT does not unroll | No change in speed, or in the 8 s that compiling the codecs takes |
| Caching small decoded values | Not built: decoding was 14% of the Map case |
| `O_DIRECT` | Filling a segment took 310 instead of 1,100 to 1,350 µs of CPU per MiB, and a commit with `O_DSYNC` 112 to 133 instead of 120 to 161 µs. Not adopted: segments are filled only until the log reaches its budget, and a reload after a failover would read from the device |
| Heartbeats of idle shards at common instants | The network loops woke 857 instead of 921 times a second, with the same CPU time |
| A longer failure timeout for `dev`, which would slow all ticks | Not built: a frozen server would then take longer to replace than in production |
