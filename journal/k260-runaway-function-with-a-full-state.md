# A runaway function still ended a server with a full state

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** With values of 530 KB at 98% of `max-state-size` on 896 MiB of heap, repeated calls that collected an infinite
sequence made a server exit in 2 of 7 runs. No log was kept.

**Cause.** Not confirmed. The state of 300 MiB took twice its size, so a server used at least 636 MiB, and a call could allocate
147 MiB more. Four further runs with the old size of regions showed no exit.

**Fix.** The regions of k251. The same servers now report as little as 381 MiB, and the limit of calls is unchanged. Five runs of
400 calls showed no exit, which is weak evidence at that rate.

**Test.** None of its own. `HeapSharesTest` covers the doubled size.

**Cost.** None beyond k251.
