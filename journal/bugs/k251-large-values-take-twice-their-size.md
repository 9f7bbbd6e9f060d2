# One paused watcher made a server exit

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** Atoms of 530 KB filled 85% of `max-state-size` on heaps of 1 GiB. Swaps and a paused watcher ended in an
`OutOfMemoryError`.

**Cause.** The pools count bytes, and add up to 79% of the heap. G1 gives whole regions to an array of half a region, and a
region of that heap has 1 MiB. Only the state's share allowed for that factor of two.

**Fix.** Servers use regions of 16 MiB, as G1 does by itself from 16 GiB of heap. No value is then humongous, so values are also
compacted. MiB of arrays that fit in 1 GiB, on JDK 17:

| Array size | 1 KB | 530 KB | 1.05 MB | 2.1 MB | 4 MiB | 8.4 MB |
|---|---|---|---|---|---|---|
| Regions of 1 MiB | 1,000 | 513 | 507 | 676 | 812 | 897 |
| 8 MiB | 983 | 947 | 874 | 747 | 496 | 496 |
| 16 MiB | 969 | 960 | 926 | 865 | 740 | 488 |

Counting regions in every pool was rejected. It touches each counter, and would put a cluster with such values at twice its
limit after an upgrade.

**Test.** `HeapSharesTest` allocates all pools with the server's options. It failed without the fix. The case in which
loaded code is also large arrays is computed, because a real allocation had only 12 to 24 MiB to spare.

**Cost.** JDK 17 reserves two regions for shared classes, so small values have 30 MiB less, and a heap needs 64 MiB to start.
Young collections copy large values. The effect on latency was not measured. Results and log entries of over 8 MiB, such as those of
`swap-vals!` on the largest values, now take up to twice their size.

**Not covered.** A snapshot that is being written keeps the values that are replaced meanwhile, and no pool counts them.
