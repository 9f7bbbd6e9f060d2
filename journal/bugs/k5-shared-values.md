# A revoked keyword or small integer stood for its redelivery

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

It was a documented limit.
Off the thread of a handler, `ack!` and `held?` of such a value selected the oldest equal delivery. Tasks were lost, and a revoked holder passed the fence.

**Cause.** All deliveries of a keyword, a boolean or a small integer were one object.

**Fix.**

- Each delivery of a small integer gets its own object.
- A handler's delivery is a dynamic binding, which futures and go blocks convey. A blocking take records its thread.
- If nothing identifies the caller, the oldest equal delivery is a guess. When a handler then succeeds with its own delivery still held, it exchanges
  deliveries with the handler whose delivery was guessed (`GuessedDeliveries`). So n acknowledgements finish n deliveries.
- While a revoked handler of an equal value still runs, an unidentified call throws. Answering "not held" was rejected: the rightful handler would skip its work and succeed.

- A go block or a `take!` callback that gets a shared object binds its delivery, which the threads and blocks that it starts convey.
- Once a delivery of a shared object was revoked outside a handler, an unidentified check of it always throws (`RevokedSharedValues`, which keeps the latest 16,384).
  At first only one call was refused, and the next passed the fence. A model that wrote none of the code pointed out that no rule has to answer both callers.
- That also refused a thread that had learned of the revocation, called `take!` again and waited for the callback, which had worked in both releases. That thread now passes for the delivery that it requested.
  Lifting the refusal for all threads once one was told was rejected: the workers of the old delivery would pass the fence again.

An unidentified `ack!` or `nack!` is still refused only once for each revoked delivery, so the revoked holder can finish the redelivery (`OpenDeliveryIssuesTest`).
A second call by the revoked holder and the first by the new one are the same call on the same object. Refusing both would stop a `pipeline` of keywords for good after one pause of its client.
Refusing only the thread that was refused before fails as well: `delivery-of-a-deleted-channel-refuses-at-most-one-acknowledgement` makes the same takes and acknowledgements on one thread, and needs the opposite answer.
With the present rule each delivery is still finished once, with one effect.

**Test.** `identity_test.clj`: `timed-out-handler-cannot-use-the-redelivery-on-any-thread` and `thread-acknowledges-the-keyword-that-it-took`. Also `unidentified-holder-of-a-revoked-keyword-never-passes-the-fence`, `thread-that-takes-again-after-a-revocation-passes-the-fence` and `go-blocks-and-callbacks-identify-the-keyword-that-they-took`. Seen to fail without the fixes.

**Cost.** One binding for each run of a Clojure handler. While a timed-out handler hangs, unidentified acknowledgements of equal values on that client fail, and their tasks are retried.
A program that passes a keyword to other threads and checks `held?` there fails from the first revocation until its client is replaced.
