# An abandoned put cancelled the final outputs behind it

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by the simulator: seed 14897 at 733a2ea, the only failure among 20,000, reported "the client had no fault before Revoked".
No delivery had been revoked. A request without a timeout had ended in `NotApplied`, which the workload takes for the end of its session.
The first guess was that this check was wrong. It was right.

**Cause.** A transducer's final outputs wait only for their session's parked puts, like the later parts of a large put, and both carry the flag `isContinuation`.
Cancelling a parked put cancelled every continuation behind it, although a plain put has no parts. The inputs that the transducer had held were lost.

**Fix.** Abandoning a plain put cancels nothing else. The end of a session still cancels all continuations, so final outputs do not arrive without the earlier ones.

**Test.** `PutContinuationTest.abandonedPlainPutKeepsTheFinalOutputBehindIt` failed without the fix, and the seed passes with it.
A script that interrupted a blocked put 0.5 s after another client's `close!` did not show the loss on real processes: the client's next request flushes the parked puts,
so the interrupt has to arrive between those two requests.

**Cost.** None.
