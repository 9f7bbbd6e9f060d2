# A put inside a map literal overtook the pending puts of its thread

**Found by** a model that wrote none of the code, testing recorded histories.

**Cause.** A transaction follows its thread's `put!`s only on predicted channels, and `ls/dosync` did not search map and set literals.

**Fix.** It searches them. It does not rewrite them, since that could change their order of evaluation.

**Test.** `map-and-set-literals-are-predicted` in `lockstep.objects.prediction-test` failed without the fix.

**Cost.** None.
