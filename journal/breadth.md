# Breadth: the features beside the main job

## Method

`bin/lockstep bench features` times about 100 combinations of feature and API. A second probe ran 19 operations at two
or more sizes, to find costs that grow faster than the input. All figures here are from ten cores shared by three
servers, the client and other work, where runs differ by up to a factor of two. Old and new builds alternated.

## The first run

A plain swap cost 20 to 40 µs of server CPU time, and took 0.8 ms alone. Validators, watches, creation, 5,000 idle
channels and a backlog of a million values cost about the same as their plain forms. Large values were linear, at about
18 ms of server CPU time per MiB for three replicas.

| Quiet caller beside | p50 ms | p99 ms |
|---|---|---|
| A hot atom on its shard, 4,096 in flight | 7.6 | 11 |
| The same in its own client | 7.8 | 21 |
| A busy channel on its shard | 5.3 | 11 |
| A busy client | 11 | 26 |
| 256 queued functions of about 3 ms on its shard | 9.7 | 25 |
| Transactions of 200 refs | 1.4 | 17 |
| 16 swaps of 1 MiB in flight on its shard | 38 | 76 |

Nobody starved. Beside small operations the quiet caller waits about as long as the busy ones do, so it has no priority.

## Gaps and changes

| Gap | Before | After |
|---|---|---|
| Acknowledging 20,000 equal copies, or 100,000 of one keyword | Quadratic; the deliveries were revoked | 14 and 8 µs each |
| A transaction that captures 2,000 refs, per second | 1,254, 673, 1,180 | 5,095, 7,787, 10,965 |
| `alts!` on 32 channels with one value, p50 ms | 22.5, 27.7, 18.3 | 12.6, 8.2, 7.7 |
| The same with 16 callers, per second (a cost) | 1,763, 1,671, 1,678 | 1,087, 1,464, 1,746 |
| A transaction that reads 200 refs, p50 ms | 16.6, 24.1, 24.7 | 14.5, 12.9, 8.0 |
| 9,000 parked `alts!` on one channel, ms per value (one run) | 4.4 | 1.4, as with 3,000 |
| 1,000 acknowledgements in one transaction, µs each (one run) | 199 | 82 |
| Decoding a sorted map of 20,000 entries, ns per entry (best of 300) | 285 | 20 |
| A swap on a large, busy value | | See [state-form.md](state-form.md) |

**Held deliveries.** `ack!` takes a value, and the client scanned its held deliveries for it, under a lock that the
I/O thread needs too. The server then revoked the deliveries, presumably because that thread's heartbeats were late.
Deliveries are now indexed by identity, and by hash once a search needs that.

**Captured collections.** Options: leave it to the docs; keep a collection on the server under its own hash, which
needs a second kind of installed object; or move it into the bundle, as the value of a Var is. The last needs no change
to the protocol. A bundle costs milliseconds and stays on each shard for 30 minutes, so a collection moves only after
64 calls and 1 MiB, and a process has a budget. Collections with functions stay in the payload, because a function's
identity would differ between the bundle and the call. A stored comparator embeds its bundle, so it gets a copy
without the collections; otherwise a value would grow after the 64th call.

**`alts!`.** core.async shows a port one clause at a time, so each empty channel cost a round trip. After two empty
ones, the client now peeks at all channels that recent calls used with them. The first version always peeked, and with
16 callers and half the channels ready it fell from about 1,200 to 580 and 800 a second. It now peeks only if recent
calls reached 40% of the channels, and that case still lost in two runs of three. Treating a parked notice as proof of
an empty channel would save the peeks, but `:default` could then miss a completed put.

**Reading loops.** A run may guess seven missing keys per key that it holds, so 200 reads took four rounds (2, 16, 128
and 200 keys). It may now guess as many as the code's last run used, which takes two (2 and 200).

**The dispatch job.** In a profile at 6,000 tasks a second, capture and encoding were 6% of a worker's CPU time outside
the JIT compiler, and evaluation 7% of a server's; parking threads alone cost the worker 15%. The one waste was that a
transaction carried its task twice, as a captured local and as the delivered value. It now refers back. The gain was
not measured separately.

## Remaining

| Gap | Cause |
|---|---|
| A transaction on two shards costs about ten swaps of server CPU time at 256 in flight | Three commits and their messages, spread over 64 shards with little to batch |
| One client takes one value per round trip from a channel with `alts!` | See [alts.md](alts.md) |
| A swap of 1 MiB delays its shard's other requests by tens of ms | It runs on the event loop, and is copied on each hop |
| In three runs, a blocking 1 MiB row took 120 to 180 ms per swap, not 10 to 18, and the following rows had a normal median | Unknown. A backlog of the JIT compiler is likely: a profile showed the evaluator's entry points still in first-tier code. One run without the value cache, on busier cores, took 59 ms, so the cache is not ruled out. It did not recur in one run on an idle machine. |
| `status` and `locate` take 0.7 s, and `inspect` 1.3 s | Not profiled. Each starts a JVM, and `inspect value` loads Clojure. |
