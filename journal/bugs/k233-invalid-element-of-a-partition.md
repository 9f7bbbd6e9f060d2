# A refused put discarded the inputs that a transducer held

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing the clients and the core.async connector.
One value without an encoding, or a partition over 4 MiB, lost the whole partition. In a final output it also kept `close!` from closing.

**Cause.** Outputs are encoded after the transducer has dropped its state.

**Fix.** If the last step is `partition-all` or `partition-by`, `PartitionEncoder` puts the valid elements, in smaller partitions if needed. `close!` reports an invalid final output and closes.

A transducer that has withheld an input also puts the valid outputs beside an invalid one, as after `cat`.
`RecentInputs` recognizes a vector, sequence or set of nothing but inputs, as from `(map set)` or a custom batching step, and it is treated as a partition.

A computed output, such as `{:items batch :count 2}`, is still lost with the inputs that it was computed from (`OpenDeliveryIssuesTest`), as when a step throws in core.async. No valid value stands for it, and the general fixes fail:

- Checking each input refuses valid programs, such as `(map :id)` over values with no encoding.
- Rolling the state back restores an invalid input that was accepted earlier, so every later put fails.
- Replaying the other inputs repeats side effects, and miscounts in `take` and `map-indexed`.
- Running only the stateless steps after the partition again, on smaller partitions, still repeats their side effects, and makes `(map (fn [[k v]] {k v}))` invent values.
- Removing the invalid part of any output leaves its counts and sums wrong.

**Test.** `transducer_test.clj`: `invalid-element-does-not-discard-its-batch`, `batch-over-the-size-limit-is-split` and `invalid-input-discards-no-input-that-is-regrouped-with-it`. Seen to fail without the fix.

**Cost.** An identity hash for each input of a transducer that can hold inputs, and up to 64 KiB for its handle.
