# What is left of a task's cost in the shards

## Problem

A dispatch task cost the servers 97 µs, and the aim is 58. About 57% of that is in the shards: 13 points in the function, 10 on followers, and about 22 in ordering across shards.
The plan was to make the batch the unit of that work. This entry explains why that was not built, and what was built instead. **The aim was missed.**

## Method

The scratch benchmark of [link-cost.md](link-cost.md) ran two versions in one JVM, in alternating windows: 16 leaders and 32 followers on one thread, 60 tasks per round, a trivial function.
It takes 19 to 25 µs per task, where the same code takes about 43 on real servers. Two copies of one version differ by up to 5%, so the table has one run with two copies of each, in mirrored order. No row is clearly above that noise.

## Changes

| Change, each on top of the last | µs, two copies |
|---|---|
| None | 21.8, 22.4 |
| Channel names are interned as they are decoded; short lists have two classes, so the JIT inlines their calls; the search for a tag reads words; an empty list and a short integer are read first | 21.6, 21.2 |
| A follower decodes a decision without copying it; an attempt is prefetched only for its last grant; an object without attributes needs no reader. **Reverted** | 21.6, 21.7 |
| Admission reads no record while the shard has had no large one | 21.2, 20.7 |
| One table of remote objects in place of one per owner; a link knows its size without its queue | 20.6, 19.6 |
| A run reuses the hashed names of its prediction | Not measured. Hashing them was 0.6% of a hub's profile |

Two further runs of all changes gave 7% and, in the other order, 1%. So the gain is about 1 to 2 µs of this benchmark. Transfers through a hub took 13.0 µs before and after.

## Beside the peers

`bin/peers --best --rounds 1 --native-warmup-s 5 --duration-s 6` on 5d57b8f4, on an idle AMD EPYC of 32 cores without steal time. All audits passed, and all three rows miss their aims.

| Row | Lockstep, per second | Server µs | Best peer | Ratio | Aim |
|---|---|---|---|---|---|
| Hub, three runs | 114,579; 88,693; 99,797 | 29; 37; 34 | 154,709; 121,346; 129,963 | 0.74; 0.73; 0.77 | 1 |
| Hot counter, one run | 439,885 | 5.3 | 488,293 | 0.90 | 1 |
| Zipf keys, one run | 388,177 | 16.9 | 184,086 | 2.11 | 3 |

The hub uses 3.3 of 12 cores, so its leader's one thread is the probable limit. In a profile on another machine a third of that thread ran the function and its validators,
a quarter admitted transactions and proposed their ranks, and a sixth executed them. PostgreSQL applies one net change per batch, and checks no single transfer.

## A name that the client cannot predict

It cost a second run and a second round of proposals, in which every participant withdraws and grants again. Leaders once remembered such names, and [that failed](key-routing.md).
Now the origin runs the call on guesses before its first proposal, once four recent calls of its code have discovered a name. A call so claims only what its own run asked for, and has one round.
`SpeculativeRunTest` counts the rounds and runs. The time was not measured.

The second run stays: the first has no remote values. A name that depends on a stored value gets a wrong guess, so 64 calls then go without.

`SpeculativeRunFaultTest` is an independent test, with scripted functions. Between the two runs it changes the name, revokes a permission, or fails over each of four shards after 0 to 7 commits.
It also guesses a full channel and a shard that is down. It found no bug. Slow functions were not tried, and the simulator probably starts no such run.

## JVM options

Three JVMs ran the scratch benchmark at once, and exchanged their cores every 0.4 s.

| Options | µs, against the servers' own | Verdict |
|---|---|---|
| The default trap limits | 21.5 against 23.9; 24.9 against 28.3 | They [lengthen a failover](failover.md) |
| Trap limits of 1 | 25.8 against 28.3 | A simulated power loss then discarded 83 compiled methods, against 12 |
| The parallel collector | 21.7 against 23.9 | Its full collections exceed the failure timeout |
| All long-lived objects kept young, so that G1's write barrier takes no fence | 23.3 against 23.7 | On servers 1.9% of the samples follow that fence, so young tables are not worth it |
| A young generation of 64 MiB | 27.0 against 23.7 | Worse |
| `AllocatePrefetchDistance=512`; `UseAVX=2` | 24.5; 25.3 against 25.4 | Within the noise |
| `FreqInlineSize=120` and `InlineSmallCode=1000` | 25.2 against 25.4 | No cost |

Huge pages were on already, also for compiled code.

## Not built

| Idea | Why |
|---|---|
| One proposal, grant and decision per pair of shards and cycle | At 90,000 tasks a second a cycle of 1 ms has 190 participants for 240 pairs. Four times the batch, with 32 times that of the followers, saved 12% of the scratch benchmark, and 6% on its leaders. An array saves only headers: each attempt still has its own rank, claim and decision |
| Followers skip a grant whose decision is in the same batch | Grants are about 1.2% of a server's profile. A skipped one needs a scan ahead, and exceptions for whatever ends a delivery in between |
| No grant for a delivery | The largest single step, at about 7%. But the channel's shard could then redeliver a dead worker's values only after every shard has answered, so one lost shard would hold them all |
| No `Batch` or `Ticket` for a free key | Removing the queue of a free key had saved 2%, within the noise, and these are smaller |

**What limits it.** 57,000 samples of real servers fell on 22,500 instructions in 9,500 cache lines of code, and no instruction had more than 0.8%. The scratch benchmark allocates 12 KB per task,
and its time follows the objects that a step touches for the first time since a commit. No step is left whose removal keeps the promises and saves more than about 2%.

**Wrong guesses.** The reverted row first showed 5%, as the second of two versions in a JVM. So had the row before it.  G1's fences looked like the cause of many slow stores. They are 2%. And with trap limits of 0 a profiler attributes stalls to inlined branches that never run,
such as a follower's reply to a client, so its leaves mislead and only its subtrees count.
