# resolve-outcome blamed a healthy shard for an untaken put

**Replaced.** An unbuffered channel now [refuses the put of a transaction](../turns-for-transactional-puts.md) and that of an `alts!`.

**Found by** a model that wrote none of the code, testing the fixes of channels.

**Symptom.** A transaction had committed a put on an unbuffered channel, and timed out without a taker. `resolve-outcome` said that its shard was "still unreachable".

**Cause.** The shard [withholds that result](k150-two-unbuffered-channels.md) until the take, and the message knew only one reason for a missing answer. The error's type was right.

**Fix.** The message and the manual name both reasons. The client cannot distinguish them.

**Rejected.** Releasing the result at the timeout would let the caller continue as if a taker had come.

**Test.** `OutcomeUnknownExceptionTest.missingAnswerMayBeAWaitForATaker` failed without the fix.
