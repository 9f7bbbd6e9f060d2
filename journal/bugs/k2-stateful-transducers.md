# Closing a client dropped the inputs that a transducer held

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

It was a documented limit.
A put through `partition-all` returned true, and its value never reached the channel.

**Cause.** Only `close!` on that very handle completed the transducer.

**Fix.** `TransducerRegistry` puts the final outputs when the client is closed, when any of its handles closes the channel, and after the handle has been collected.

A model that wrote none of the code showed that two more triggers had a fix. Both apply only to transducers that can hold inputs (`ReducerSteps`):

- The client closed while an output waited for room. It now has the shard admit those outputs, in order.
- Another client closed the channel. The producer now parks an `AwaitClose`. A close turns that into a reservation, and waits until the producer has put its final outputs or has failed.
  The producer's puts are accepted until then: an input that has entered the transducer cannot be refused without the earlier ones.
  At first each handle parked its own, a client parked at most 2,048, and further handles lost their inputs silently.
  Now the handles of a channel share one, and the limit applies to each shard, whose session it protects. A put beyond it is refused before its input enters the transducer.
  Having no limit would need a subscription that is no parked request, with its own snapshot state and notification; it was not built.

The inputs are still lost if the producer fails first (`OpenDeliveryIssuesTest`). Each way to make them durable breaks valid programs:

- The put cannot wait for its output, since `(run! #(>!! channel %) values)` would wait for good at the first value.
- Storing with each put what a copy of the transducer would emit on completion runs the later steps on partitions that never exist.
  `(comp (partition-all 100) (map write-batch!))` would write 100 times as often.
- Storing the input needs another process to finish the transducer, which may do I/O or capture objects of its own process.

**Test.** `failure_test.clj`: `closing-puts-the-inputs-that-a-transducer-holds`. `transducer_test.clj`: `closing-the-client-puts-outputs-that-wait-for-room`, `close-by-another-client-puts-the-final-outputs` and the race after it, `close-awaits-any-number-of-handles`, `put-is-refused-if-a-close-could-not-await-its-input`. Seen to fail without the fixes. `FinalOutputTest` covers the shard.

**Cost.** A registry entry for each handle with a transducer, and a parked request if it can hold inputs. `close!` waits one round trip for such a producer, or 5 s for a silent one.
