# A close lost the inputs that other handles accepted during it

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing the clients and the core.async connector.
It showed in about 5% of closes among four producers.

**Cause.** A put could come between the flush of its transducer and the submission of the close.

**Fix.** A client's transducers of one channel share a lock, which a close holds for both steps.

**Test.** `transducer_test.clj`: `put-during-a-close-is-refused-or-delivered`. Seen to fail without the fix.

**Cost.** Those transducers run one at a time, as a channel's does in core.async.
