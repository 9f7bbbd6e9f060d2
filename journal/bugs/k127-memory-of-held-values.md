# The budget for held values was wrong in both directions

Found by a model that wrote none of the code, testing clients.
A virtual thread could exhaust the heap, and 6 MiB of tasks with zoned times filled a share of 64 MiB.

**Cause.** The size came from the thread's allocation counter, which includes garbage, and which virtual threads lack.

**Fix.** `MeasuringReader` adds an estimate for each object that it decodes.

**Test.** `JavaChannelTest.chargesAHeldValueWithTheHeapThatItRetains`. Seen to fail without the fix.

**Cost.** A few type checks for each decoded object of a delivery.
