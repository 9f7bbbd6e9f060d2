# Values that no handler had run became dead letters

Found by a model that wrote none of the code, testing clients and recorded histories.
A task that halted its worker five times took 20 prefetched tasks with it. With `:max-attempts 1`, so did an idle worker that was killed just before the puts.

**Cause.** A shard counts the failure of a taker against every value that it has assigned to it.

**Fix.**

- `PrefetchGate` gives back a value on its last attempt unless a handler is free, and pauses prefetching. A consumer with limited attempts starts to prefetch only after its first value,
  since that may be the one that brought down its predecessor.
- The leader notes the first delivery after a connection has closed, and `ExpireDisconnectedTaker` returns those uncounted. Such a value can follow later ones with a delivery count of 1.

A value that is sent to a frozen or cut-off worker still counts: the shard cannot tell that worker from one that the value brought down, unless each start is committed before the handler runs.
Running the handler once more was rejected, because it would exceed `:max-attempts`.

**Test.** `attempt_test.clj`: `value-is-not-prefetched-for-its-last-attempt`; `UnsentDeliveryTest`. Seen to fail without the fix.

**Cost.** With `:max-attempts 1`, `:prefetch` has no effect.
