# A new watch of a recreated object skipped commits

**Found by** a model that wrote none of the code, testing the fixes of watches and limits.

**Symptom.** On a slow connection, 20 swaps after `add-watch` arrived as one event.

**Cause.** The result of `Watch` overtook the queued deletion of the earlier object, which then ended the subscription.

**Fix.** A watch starts only when its subscription has reached the version in that result.

**Test.** `WatchSubscriptionsTest.watchOfARecreatedObjectStartsAfterTheEarlierDeletionHasArrived`, which failed without the
fix.

**Cost.** `add-watch` waits for the earlier events of that object.
