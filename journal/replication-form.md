# Replicating outcomes instead of calls

## Problem

A leader runs a function before it appends the command. Followers can be sent the *call form* (the
function's hash and arguments, with a checksum of the outcome) and run it again, or the *value form*
(the outcome). The starting design sent the call form. We first chose the value form by argument, and
later built the call form to check that choice.

## Options

| | Call form | Value form (chosen) |
|---|---|---|
| Function runs per command, with 3 replicas | 3 | 1 |
| Bytes to each follower | the call | the written values |
| WAL content | the value form, which each follower computes | the entry as received |
| Followers apply | on append, before they write and acknowledge | on commit, in batches |
| A function that is not reproducible | must be detected, then a second message | needs nothing |

Commit 37584d0, which the next commit reverts, has the call form behind
`--server-jvm-option=-Dlockstep.experiment.call-form=true`. A single-shard swap travels as its call,
and an entry carries the CRC-32C of its value form. Other commands travel unchanged. A follower
evaluates the calls, compares the checksum and logs the value form. It stops on a mismatch, and blocks
its loop while it loads a bundle.

## Measurements

One 32-core AMD EPYC virtual machine with one disk; `--server-cores 0-3/4-7/8-11 --client-cores 12-23`.
The sides alternated, and each cell lists the rounds. Every audit passed. Peer bytes are the TCP payload
between all servers after loading, warm-up included. *CPU wait* is the time that the virtual CPUs waited for
the host during the round's runs of all variants.

| Workload | Options | CPU wait, s |
|---|---|---|
| Zipf | `zipf --warmup-s 12 --duration-s 4` | 3.6, 0.9, 3.8 |
| Counter | `hot-counter --warmup-s 10 --duration-s 4` | 0.2, 0.2 |
| 64 KiB | `zipf --keys 1000 --value-bytes 65536 --in-flight 64 --warmup-s 10 --duration-s 4` | 0.2, 0.2 |

The counter and 64 KiB rows have only two rounds.

| Workload | Form | Swaps/s | Server µs per swap | Peer bytes per swap | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| Zipf | value | 338,820; 440,230; 430,080 | 21.9, 17.5, 17.4 | 460, 465, 463 | 2.6, 2.2, 2.3 | 13.2, 5.6, 5.2 |
| | call | 328,034; 398,298; 414,107 | 24.6, 20.8, 20.4 | 123, 124, 123 | 2.3, 2.4, 2.3 | 18.2, 7.1, 7.3 |
| Counter | value | 427,406; 492,608 | 5.6, 7.0 | 68, 68 | 2.3, 2.0 | 4.4, 4.3 |
| | call | 339,752; 410,161 | 7.6, 8.4 | 109, 109 | 2.9, 2.3 | 5.8, 5.2 |
| 64 KiB | value | 8,493; 5,926 | 669; 1,016 | 130,706; 129,006 | 6.7, 7.6 | 26, 60 |
| | call | 2,884; 3,044 | 2,023; 2,118 | 7,196; 7,483 | 7.2, 9.0 | 383, 334 |

## Decision

The value form stays. Within a round the call form loses 3 to 10% of the throughput on Zipf and 17 to 21% on the
counter, and uses 12 to 36% more server CPU per swap. It sends 73% fewer bytes for 200-byte values, and 60% more
for a counter, whose call is larger than its value.

**Wrong guess:** that the call form wins on a small update of a large value. It sent 94% fewer bytes, but reached
a third to a half of the throughput. Its median latency is close to the value form's, so the loss comes from stalls,
whose cause we did not find. A shorter run sent only 292 bytes per swap, so these runs also moved snapshots or
value-form entries. A complete implementation might do better.

Applying on append has one more cost. An early version stopped when a call arrived while the replica was reloading
its state after a truncation. A follower in call form cannot even store an entry until its state is loaded.

## Open

- All runs used loopback. At 64 KiB the value form sent 0.8 to 1.1 GB/s between the servers, so a slower network
  would favour the call form. Sending and logging a byte-range difference is the competing option: it also shrinks
  the WAL, and runs no function on a follower.
- Transactions were not built in call form, so the dispatch job was not compared. Evaluation is 7% of a loop's
  samples there. A dispatch logs about 1,600 bytes, and its call and the values that it reads are no smaller.
