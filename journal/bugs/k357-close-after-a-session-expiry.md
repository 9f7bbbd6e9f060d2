# A close lost the transducer inputs of a client whose session had expired earlier

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing the clients.
A producer recovered from a long pause, and another client's later `close!` did not await its final outputs.

**Cause.** The `AwaitClose` ended with the session, and only the next put submitted another.

**Fix.** `CloseWatcher` submits it again after any failure: at once after an expiry, and otherwise after 1 s, as when the client's memory budget has refused it.
A close before the client is back still loses the inputs, as for any failed producer (k2).

**Test.** `ExpiredProducerTest`. Seen to fail without the fix.

**Cost.** One request for each watched channel after an expiry.
