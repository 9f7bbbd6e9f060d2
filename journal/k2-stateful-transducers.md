# Closing a client dropped the inputs that a transducer held

It was a documented limit.
A put through `partition-all` returned true, and its value never reached the channel.

**Cause.** Only `close!` on that very handle completed the transducer.

**Fix.** `TransducerRegistry` puts the final outputs when the client is closed, when any of its handles closes the channel, and after the handle has been collected.

The inputs are still lost if the process ends first, if another client closes the channel, or if the client closes while their output waits for room. No fix within this design was found:

- The put cannot wait for its output, since `(run! #(>!! channel %) values)` would wait for good at the first value.
- It cannot be refused, because a transducer that keeps an input looks like `filter`, which drops it.
- Storing the input needs another process to finish the transducer, whose state is a closure over mutable objects that cannot be shipped. That takes one transducer per channel, on its shard.

**Test.** `failure_test.clj`: `closing-puts-the-inputs-that-a-transducer-holds`. Seen to fail without the fix.

**Cost.** A registry entry for each handle with a transducer. `OpenDeliveryIssuesTest` shows what remains.
