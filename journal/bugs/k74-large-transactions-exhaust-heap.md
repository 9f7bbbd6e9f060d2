# Transactions that discovered large refs exhausted the heap

**Found by** a model that wrote none of the code, testing limits.

**Symptom.** 48 threads each read 12 MB in a `dosync`, and servers with 512 MiB of heap exited.

**Cause.** Only predicted keys were charged, by an estimate. Each participant could send 16 MiB, again at every repeated proposal, and the sum was checked last.

**Fix.** A proposal states how many bytes the coordinator has memory for. A participant with more grants the keys and sends their sizes. Once all have answered, the coordinator
checks the limit, reserves the memory in a new pool, and asks for the values. Without memory the attempt aborts and parks. Waiting with the keys could deadlock.
Attempts that share a key share its reservation and its copy. The repetition of a proposal is delayed in proportion to its size.

Charging on the participants needs no round trip, and was rejected: each of many concurrent transactions would get some of its grants, and all would abort.

**Test.** `LeaderMemoryTest.discoveredLargeObjectsAreFetchedAFewAtATime` fails without the fix.

**Cost.** About 5 bytes per proposal and grant. One more round trip for remote values above 32 KiB, unless the leader has seen them lately. 3% of the heap.
