# The cost of codecs, functions and followers

## Problem

A profile of the saturated dispatch job put 14% of the servers' samples in `lockstep.wire`, 4% in `ObjectName`, 12% in evaluating calls,
11% in applying entries on followers and 8% in the object table. These overlap. No method had more than 2.1%.

## Method

The machine was shared, and one program's time varied by up to 25% between minutes. Times are a thread's CPU time in the best round, on JDK 17 with the servers'
JVM options, and each is one run unless two are shown. Allocated bytes are exact.

*Replay* runs 5,000 calls that were recorded on a real cluster, with their inputs, through the sandbox. About a tenth of its time is the cache misses of its own data.
It needs 20 s of a second core before the JIT has finished.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| Variable-length integers a word at a time, and error paths in methods of their own | Share of `lockstep.wire` in the profile, without the JIT's threads | 14% | 13%; the link messages and the shard count changed in between |
| `ObjectName` hashes on first use | Share of the name's methods, likewise | 4.4% | 2.8% |
| A follower's state is measured by the thread that applies its entries | Share of applying that ran on a shard loop | 25% | 3% |
| A follower decodes an entry in batches, and prefetches the objects that they write | One patch of a random object of 1,000,000, in batches of 16; of 4 | 586, 651 ns | 313; 335 ns |
| A snapshot sorts by radix, and prefetches its records | One record of 350 bytes, without the file | 533 ns | 253 ns |
| Clojure's transaction is reused, keywords are read without branches, and array maps are written from their array (measured together) | Replay of dispatch | 7,577 ns, 9,371 bytes | 6,979 ns, 8,257 bytes |
| The same | Replay of transfers through a hub | 3,544 ns, 6,925 bytes | 2,164 ns, 4,342 bytes |
| The sandbox's Clojure tests maps by class, and updates of five arguments skip `applyTo` (measured together) | Replay on three threads, two runs: dispatch; the hub | 9.5, 9.8; 4.1, 4.3 µs | 8.2, 9.2; 3.1, 3.4 µs |
| None of them | Replay of a counter's swap | 331, 380 ns | 347, 400 ns |

Before JDK 23 a class caches only the last interface that it was tested for. An agent that counted showed ten changes of that field per dispatch, most between `get` and `assoc` on array maps.

Java has no prefetch instruction. `RecordPrefetch` loads a batch in short loops whose iterations do not depend on each other, so the processor overlaps their misses.
Followers and snapshots use it. A leader still looks up one object at a time.

All changes together, in three pairs of runs at the same time on one core each, with the inlining limits of [the JIT](#the-jit) so that it finishes in time:

| Replay, µs | Before | After | Allocated bytes |
|---|---|---|---|
| Dispatch | 8.6, 8.3, 11.2 | 6.7, 6.4, 8.6 | 9,398 to 8,154 |
| A transfer through a hub | 4.6, 4.7, 6.4 | 2.6, 2.2, 3.5 | 6,924 to 3,639 |
| A counter's swap | 0.53, 0.58, 0.75 | 0.53, 0.42, 0.75 | 887 to 871 |

Two pairs of runs in sequence, with the servers' own options, could not resolve the change in dispatch. The gain on a cluster was not measured by itself.

## A busy atom with watchers

A client confirms events every 250 ms, and the leader releases them every 200 ms. So from about 145,000 writes a second, or while a watcher lags, the buffer of 65,536 events is full,
and each write costs more just when the shard is busiest. This follows from the code and from a program that fills the buffer; `bench features` stayed below that rate, at 65,000 to 74,000 a second.

| Cause | Change | Measure |
|---|---|---|
| Each eviction scanned the buffer twice on every replica, with four boxed map operations per event | One scan, in which events share their name and need no lookup, and the removal stops at the limit | A write to a full buffer: 1,082 and 1,254 ns before, 353 and 431 after |
| Each confirmation removed and added again all evicted events of its session | It removes only the confirmed ones | Not measured |
| Each call decoded the value that the previous one had encoded | A thread keeps its last eight small values | Decoding was 11% of the leader's loop; the gain was not measured |

[The earlier cache of all small values](state-form.md) lengthened collections. Eight values per thread cannot.

## What did not help, or was not built

| Idea | Result |
|---|---|
| The guess that the derived codecs were slower than handwritten ones | Mostly wrong. They were generated classes already, and much of their share is the first touch of a buffer or of an old object |
| A generated class per sealed interface | Not built. The lookup and the virtual call are 1% of the samples, and that call keeps the JIT from inlining all variants into one method |
| Decoding a call's layout once per bundle | Not built. Instantiating the closure is 1.5% of an evaluation, and the rest of the call is its values |
| Decoding a task's fields on demand | Not built. The whole task is 5% of an evaluation, and a lazy map would not be a `PersistentArrayMap` |
| Computing the delta while encoding | Not built. The delta is 0.4% of the samples, of which a quarter is the checksum |
| `-XX:UseAVX=2`, against the 3% to 5% in the AVX-512 copy routine | Replay 6,451 and 8,265 ns, against 6,809 and 7,767 |

## The JIT

On servers of 2 cores, C2 still took 29% of the CPU time after a minute of load. These options were measured and not adopted here, because neither a failover nor a full cluster was run with them.

| Options | C2's CPU time in `simulate contention`, s | Replay of dispatch; of a swap, ns |
|---|---|---|
| The servers' own | 29, 33, 28 | 5,988; 391 |
| `-XX:FreqInlineSize=120 -XX:InlineSmallCode=1000` | 14, 15 | 6,200; 371 |
| `-XX:InlineSmallCode=1000` | 22, 22 | |
| `-XX:MaxInlineLevel=6`; no loop unrolling; no inlining of long integers' codecs | 27; 29; 28 | |
| The default trap limits | 38, 35 | 5,394; 279 |

Of two one-server clusters that ran side by side, the one with both inlining limits reached its full rate after 15 s, and the other after 30 s. Their steady rates were equal, and may have been limited by the clients.
