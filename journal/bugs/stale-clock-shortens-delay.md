# A delay could start before its `nack!` arrived

**Found by** a model that read the code. It was not seen on a running cluster.

**Symptom.** A delay would end early by as long as the shard's thread had paused.

**Cause.** A shard loop caches the time. It read the clock and then fetched its next input, which could have arrived during a pause between the two.

**Fix.** It also reads the clock after each fetch.

**Test.** `LoopPortTest.timeOfAMessageDoesNotPrecedeItsArrival` failed without the fix.

**Cost.** One reading of the clock per chunk of input.
