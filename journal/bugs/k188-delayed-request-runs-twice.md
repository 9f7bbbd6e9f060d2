# A delayed request ran again after its client had closed

**Found by** the simulator, in seed 10129 of 100,000 at 90d38b55.

**Symptom.** One `swap!` wrote two versions of its atom.

**Cause.** A partition held back a connection with an opening `Attach`, a later `Attach` and the request. The client finished
the request on another connection, and closed its session. Then the first connection delivered: the opening `Attach` created
a new session, the later one was refused, and the request ran in the session that was still bound.

**Fix.** Each request names its session. Unbinding at a refused `Attach` would have fixed that seed only, because a gateway
or an overloaded leader can drop an `Attach` and pass the request behind it. Remembering the nonces of closed sessions would
cover only a bounded delay.

**Test.** `SessionTest.delayedRequestDoesNotRunInASessionThatADelayedAttachOpened` failed without the fix.

**Cost.** One number in each request.
