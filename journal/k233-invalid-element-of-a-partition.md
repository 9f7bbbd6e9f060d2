# A refused put discarded the inputs that a transducer held

Found by a model that wrote none of the code, testing the clients and the core.async connector.
One value without an encoding, or a partition over 4 MiB, lost the whole partition. In a final output it also kept `close!` from closing.

**Cause.** Outputs are encoded after the transducer has dropped its state.

**Fix.** If the last step is `partition-all` or `partition-by`, `PartitionEncoder` puts the valid elements, in smaller partitions if needed. `close!` reports an invalid final output and closes.

Other outputs are still lost with the inputs that they were computed from (`OpenDeliveryIssuesTest`), as when a step throws in core.async. Three general fixes fail:

- Checking each input refuses valid programs, such as `(map :id)` over values with no encoding.
- Rolling the state back restores an invalid input that was accepted earlier, so every later put fails.
- Replaying the other inputs repeats side effects, and miscounts in `take` and `map-indexed`.

**Test.** `transducer_test.clj`: `invalid-element-does-not-discard-its-batch` and `batch-over-the-size-limit-is-split`. Seen to fail without the fix.

**Cost.** None for valid outputs.
