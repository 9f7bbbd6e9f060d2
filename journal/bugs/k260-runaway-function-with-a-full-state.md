# A runaway function still ended a server with a full state

**Replaced in part.** A run now also [checks its allocation after a collection](../allocation-without-the-watchdog.md).

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** With values of 530 KB at 98% of `max-state-size` on 896 MiB of heap, repeated calls that collected an infinite
sequence of 8 KB arrays made a server exit in 2 of 7 runs. No log was kept, and 11 later runs showed no exit. With arrays of 8.4 MB,
a server exited with an `OutOfMemoryError` in a network thread at call 11, and on 512 MiB at call 2.

**Cause.** Only the watchdog's thread checked allocation, every 5 ms if it had a core, and it ignored all before its first sample.
A call fills the free heap in a few samples. An array of over 8 MiB also takes up to twice its size.

**Fix.** A run is measured from its start, and checks itself: before guarded arrays and strings, once per MiB, and at its counted
steps. Large arrays count in whole regions. The regions of k251, first taken for the fix, were none.

**Test.** `AllocationLimitsTest` blocks the watchdog, and failed without the fix. On real processes with 512 MiB, 400 of 400 calls
now fail alone.

**Cost.** Each run reads its thread's allocation counter once, which takes 25 ns in a loop. A call close to a limit can now fail, as its first 5 ms count.

**Open.** Steps are counted only after two samples, so small objects and copies inside JDK methods are unchecked until then
(`newRunChecksItsAllocationAtItsSteps`). Closing that needs a thread-local counter in every step. On real processes, 148 calls that
cloned 8.4 MB in a loop caused no exit.
