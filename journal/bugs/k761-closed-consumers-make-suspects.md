# Closing consumers made their prefetched values run alone

Found by a model, as tester, before the release of [crash isolation](../crash-isolation.md). After three consumers with `:prefetch 400` had closed, the next needed 25 s instead of 1.7 s for their values.

**Cause.** Each close raised the delivery count without an attempt, which is also all that a crash leaves.

**Fix.** Only the first return of an unprocessed value raises its count (`DeliveredValue.createReturn`). That one is needed, because the value may follow later ones.
A separate count of crashes in the shard would have needed new state.

**What remains.** Values that are prefetched during three real crashes still run alone.

**Test.** `closed-consumers-make-no-prefetched-value-run-alone` in `postponement_test.clj` failed before.
