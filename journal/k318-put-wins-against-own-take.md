# An `alts!` put won without a taker after a short outage

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** `(alts!! [[ch v] ch (timeout 12000)])` on an unbuffered channel never returned after an outage of 4 s.

**Cause.** The call keeps offering to its own take. An offer whose withdrawal had no answer for 2 s won, and became a plain put.

**Fix.** A parked clause waits up to 30 s for the answer, since a commit would not end the call any sooner. The limit stays 2 s where the wait would block the calling thread, a thread on a local channel, or the timer thread of a call without a `PollGate`. An unlimited wait was rejected: each take of the call occupies a port thread meanwhile.

**Still open.** The put wins after a longer outage, and in those three cases.

**Test.** `unbuffered-put-without-a-taker-loses-after-an-outage` in `order_test.clj` failed without the fix.

**Cost.** In an outage such a call can occupy its callback threads, and delay an interrupt, for 30 s.
