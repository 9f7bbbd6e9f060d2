# State as bytes or as cached objects

## Problem

A shard stores each value as bytes. The leader decodes it for every function and encodes the result. A swap on 1 MiB of
small maps spent about 5.5 ms in the evaluator, all of it on the shard's event loop.

## Options

| Option | Commit |
|---|---|
| Bytes only | The parent of the next one |
| Cache every decoded value: 4,096 slots, 8 MiB of encoded size | "Cache decoded values in the evaluator" |
| Cache only values of 2 KiB or more whose name stayed among the last 8 MiB of such values for four uses | "Cache only the decoded values that are large and busy", which replaces it |
| Objects as the only state | Not built. Followers would have to decode, the heap would be several times as large, and the log needs the bytes anyway. |

Both caches compare the cached bytes with the stored ones on each use, so a rollback, a new leader or an aborted
transaction needs no invalidation. They hold only immutable values without application classes: a function may modify
an array that it reads, and each bundle has its own record classes.

## Measurements

The evaluator alone, swapping one field of a vector of small maps. Process CPU time per swap in µs, which includes the
collector; three runs, with the three variants running at the same time. JDK 17, G1 with the server's options, on ten
shared cores. The mean collector pause in ms is in parentheses.

| Atoms and size | Bytes only | Cache all | Large and busy |
|---|---|---|---|
| 1 of 100 B | 1.5, 1.2, 2.6 | 1.1, 1.0, 1.5 | 1.1, 1.7, 1.6 |
| 100,000 of 100 B | 2.3, 2.8, 2.2 (11 to 14) | 3.5, 2.6, 2.7 (13 to 18) | 2.7, 2.7, 2.8 (11 to 15) |
| 1 of 10 KiB | 45, 57, 44 | 16, 26, 19 | 21, 16, 22 |
| 5,000 of 10 KiB | 51, 63, 57 (11 to 14) | 67, 75, 75 (21 to 26) | 57, 62, 50 (10 to 12) |
| 1 of 1 MiB | 5,190, 5,840, 5,350 | 2,540, 2,200, 2,740 | 3,200, 5,070, 5,550 |
| 50 of 1 MiB | 6,110, 4,180, 6,370 (3 to 4) | 7,190, 5,040, 7,080 (12 to 15) | 5,550, 4,340, 4,840 (3 to 4) |

An earlier set of three runs with a smaller heap gave cache-all twice the cost of bytes on both cold, large rows.

## Decision

Bytes, with a cache for large and busy values. Caching everything gains under 1 µs on a small hot value, and on cold
values it doubles or triples the collector's pauses, which is the tail that the dispatch job cares about.

## What went wrong

- The first comparison used `bench features` on a shared machine. Runs of one variant differed by a factor of three, so
  it showed nothing. The gain from end to end is unmeasured; the evaluator is a sixth to a third of the servers' CPU
  time for these swaps.
- The hot 1 MiB row gains less than expected, and unevenly: 2,500 to 4,500 µs in further runs. A profile confirmed that
  the cache hits and that encoding takes the time. The cause of the variation is unknown; the memory layout of the
  long-lived objects is a guess.
