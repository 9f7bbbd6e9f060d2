# A go block's put overtakes its take

**Found by** a model that wrote none of the code, testing the fix of k422.

**Symptom.** After a poll had timed out, a `go` block called `take!`, parked, and put twice. A dropping or sliding buffer of
1 dropped a value on 16 of 20 channels.

**Cause.** A put starts only the deferred takes of its own thread, and a block can resume on another.

**Fix.** Open, and not attempted. Starting the deferred takes of all threads is the next thing to try.

**Test.** `TakersTest.putOfAnotherThreadDoesNotOvertakeADeferredTake` is expected to fail.
