# Retries in an outage

## Problem

When a shard lost its majority under dispatch at 30,000/s, [only 4 to 6%](key-routing.md#a-lost-majority) of the tasks that needed no lost shard finished within 1 s. At 4,000/s, 99% did.
Those runs shared an overloaded machine, so they could not separate the protocol from a lack of CPU.

## Where the tasks waited

`simulate contention --pattern task --servers 7 --lose-majority-at` runs the production servers and client cores in virtual time. Its handlers fail fast and postpone as a consumer does.
These runs have 30,000/s, commits of 7 ms, 12,000 handlers, an outage of 4 s and free computation, before the change:

| Lost shards of 16 | Tasks that need one | Others within 1 s | Handlers that wait for the whole outage | Refusals a second, at most | Others refused for a stuck key |
|---|---|---|---|---|---|
| 1, no pool | 13.1% | 99.4% | 660 | 19,500 | Under 1% |
| 2, with a pool of 12 keys | 29.5% | 96.9% | 340 | 44,300 | 3%, most for the busiest driver |

**Wrong guesses.** Handlers that wait for writes already sent, stuck keys and parked transactions do not cause a collapse. In the first second, until the shard counts as unreachable, the dependent tasks took 9,300 of the handlers, and then freed them.

The retries do. There were up to five refusals for each new dependent task, so the cluster ran up to 2.1 handlers for each new task, with two of seven servers gone.
A refused transaction costs about as much as one that commits: it gets its grants, runs once and aborts. Due values alternate with new ones, so a server short of CPU gave half of its deliveries to them.

## Options

| Option | Result |
|---|---|
| A longer delay in the consumer | Not built. It trades the retries for a slower recovery |
| The consumer keeps the value until the shard returns | Not built. Its memory would grow with the outage |
| The leader remembers the postponed ids | Not built. Leadership moves when the lost servers return, which is when the ids are needed |
| **The channel's leader suspends the value in the replicated state, until a shard returns or for 30 s** | Below. A suspended value is a delayed one with a due time beyond 2^62, so the snapshot's layout stays |

## Results

1,000/s, 10 clients, 2 lost shards with the pool, which 26% of the tasks need. Virtual time has no noise; each is one seed.

| Others within 1 s | Before | After |
|---|---|---|
| 120 handlers, commits of 10 ms, outage of 10 s | 99.7% | 99.7% |
| 400 handlers, 170 µs of CPU per message, outage of 10 s | 87.4% | 99.9% |
| The same with 190 µs, outage of 8 s (`ContentionTest`) | **47.3%** | 100% |

In the second row the refusals fell from about 780 to 260 a second, which is one per dependent task. The last task finished 0.4 s after the servers restarted, instead of 4.9 s.

At 30,000/s with free computation the shares stayed at 99.4% and 97.3%. In the outage's fourth second, the logged commands per task fell from 11.6 to 8.5 without the pool, and from 16.8 to 10.7 with it.
With the pool lost, 0.65 attempts per task are still aborted, which is not explained.

One run on real processes, with 7 servers on 8 shared cores, 2,000/s and `--publish captured`, lost one shard, which 12.9% of the tasks needed. Of the others 99.6% took at most 1 s.
It had 3,686 refusals for 3,714 late tasks. Over half of the servers' CPU time went to the JIT compiler, which may also explain the 600 to 850 µs per task of the first runs.

Servers that cannot take over the lost ones' share of the work still fall behind. The runs at 30,000/s on real processes have not been repeated.
