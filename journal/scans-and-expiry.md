# Scans and expiry

## Problem

An application could not list its objects, so it could neither audit them nor replace their validators at a deploy. Reply channels and
finished parcels stayed until a job of its own deleted them. Neither fix may cost anything for objects that do not use it: a shard stores
an object as one array and one 8-byte slot.

## Scans

| Option | Outcome |
|---|---|
| A sorted index of names | Not built. A scan would cost only its matches, but every creation would pay for a tree node |
| A captured table per scan, as `inspect` has | Not built. It copies all slots, stops writes in place while it lives, and ends with its leader |
| A slot number as the cursor | Wrong: resizes and deletions move records, and replicas have different layouts |
| **A cursor in bit-reversed hash order, with the name as a tie-break** | Built. Servers keep nothing, and a page can end anywhere |

Reading the table is not enough. A transaction returns before its participants have applied it, so an acknowledged object can be absent
from its shard. A page therefore waits for the granted names in its range. The price of having no index is that a narrow prefix still visits every name.

## Expiry

| Option | Outcome |
|---|---|
| A deadline in each record, found by sampling | Not built. It changes the record's layout, and scans objects without a TTL |
| Treat an overdue object as absent when it is read | Not built. Every read would check a clock, and two leaders could disagree |
| Log the clock before each command that sets a TTL | Not built. Three commands can carry one, so each transaction would be searched for it |
| Retry a granted key at the next tick | Not built. Attempts share a grant, so a busy key need never be free |
| **A separate table; a TTL starts at the next logged reading; the deletion queues as a barrier** | Built |

## Validators

A validator by prefix, or one that objects name indirectly, would change in one step. It would also skip Clojure's check of the current value, and
add a lookup to each write. `set-validators!` is instead a scan of names and one ordinary `set-validator!` each, with 256 in flight.

## Results

One run each, with three servers on one shared machine of 32 cores, at load averages of 20 to 26.

| `bench features --duration-s 3 --warmup-s 2` | Result |
|---|---|
| `scan-100000-atoms` | 52 ms |
| `set-validators-10000-atoms` | 62 ms |
| `create-and-expire` | 171,000/s |
| `set-ttl` | 139,000/s |
| p90 of `unrelated-atoms`, alone and beside continuous scans | 0.84 and 1.21 ms |

A client with a heap of 128 MiB scanned 2,000,000 atoms on 6 shards in 1.9 to 2.4 s, three times. The p99 of another client's swaps was 9.5 to 12.6 ms meanwhile,
and 8.8 and 13.3 ms before. A prefix that matched nothing took 0.56 s. A fourth scan, during which a server was killed, also returned each atom once.
