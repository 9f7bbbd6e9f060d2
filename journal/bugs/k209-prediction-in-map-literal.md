# A put inside a map literal overtook the pending puts of its thread

**Replaced in part.** [One queue per channel](../channel-queue.md) now orders the operations of all a client's threads.

**Found by** a model that wrote none of the code, testing recorded histories.

**Cause.** A transaction follows its thread's `put!`s only on predicted channels, and `ls/dosync` did not search map and set literals.

**Fix.** It searches them. It does not rewrite them, since that could change their order of evaluation.

**Test.** `map-and-set-literals-are-predicted` in `lockstep.objects.prediction-test` failed without the fix.

**Cost.** None.
