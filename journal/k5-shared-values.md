# A revoked keyword or small integer stood for its redelivery

It was a documented limit.
Off the thread of a handler, `ack!` and `held?` of such a value selected the oldest equal delivery. Tasks were lost, and a revoked holder passed the fence.

**Cause.** All deliveries of a keyword, a boolean or a small integer were one object.

**Fix.**

- Each delivery of a small integer gets its own object.
- A handler's delivery is a dynamic binding, which futures and go blocks convey. A blocking take records its thread.
- If nothing identifies the caller, the oldest equal delivery is a guess. When a handler then succeeds with its own delivery still held, it exchanges
  deliveries with the handler whose delivery was guessed (`GuessedDeliveries`). So n acknowledgements finish n deliveries.
- While a revoked handler of an equal value still runs, an unidentified call throws. Answering "not held" was rejected: the rightful handler would skip its work and succeed.

An unidentified call by a revoked taker that is no handler is the same call, on the same object, as one by the new holder, so no rule can answer both rightly.
The first such call is refused, and the next stands for the redelivery.

**Test.** `identity_test.clj`: `timed-out-handler-cannot-use-the-redelivery-on-any-thread` and `thread-acknowledges-the-keyword-that-it-took`. Seen to fail without the fix.

**Cost.** One binding for each run of a Clojure handler. While a timed-out handler hangs, unidentified acknowledgements of equal values on that client fail, and their tasks are retried.
