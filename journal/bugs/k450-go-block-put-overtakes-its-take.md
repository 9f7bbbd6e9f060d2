# A go block's put overtakes its take

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

**Found by** a model that wrote none of the code, testing the fix of k422.

**Symptom.** After a poll had timed out, a `go` block called `take!`, parked, and put twice. A dropping or sliding buffer of
1 dropped a value on 16 of 20 channels.

**Cause.** A put starts only the deferred takes of its own thread, and a block can resume on another.

**Fix.** A put starts the deferred takes of all threads and submits their demand. A deletion, a waiting `alts!` put and a transaction that is predicted to put on the channel had the same fault, and now do so too.

**Tests.** `TakersTest.putOfAnotherThreadDoesNotOvertakeADeferredTake` and `operationDoesNotOvertakeADeferredTake` failed without the fix.

**Cost.** One map lookup for each predicted channel. A client whose transactions put on a channel that it takes from merges less demand. Neither was measured.

**Still open.** `TakersTest` has a case that is expected to fail for each. Neither was shown on real processes, and no fix was tried.

- A transaction's put that is not predicted still passes a deferred take, as it passes pending puts. Every transaction would have to start the deferred takes of all channels, which would end their wait for a late value.
- So does any put while an abandoned take awaits its withdrawal. Starting the take early could let it overtake the abandoned take's value, and deferring the put would have to defer every later write of the client too.
