# Early termination closed a channel without the inputs of other handles

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing the fixes of transducers.
A handle with `(take 1)` closed the channel, and the inputs that `partition-all` held in another handle of that client were lost.

**Cause.** Early termination submitted the close without flushing the other transducers, as `close!` does.

**Fix.** `ChannelWriter.closeIfTerminated` flushes them first. It does so outside the terminated transducer's monitor, because two handles may terminate at once.
A concurrent put on the terminated handle runs the same step, so it cannot overtake the close.

**Test.** `failure_test.clj`: `early-termination-puts-the-final-outputs-of-other-handles`. Seen to fail without the fix.

**Cost.** One volatile read for each put through a transducer.
