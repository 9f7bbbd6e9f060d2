# K652: `close!` admitted a client's waiting puts beyond a quota

**Found by** a model, as a tester of permissions and quotas.

**Symptom.** A batch of `put!` and then `close!` raised the usage from 1 MB to 30 MB under a quota of 1 MiB.

**Cause.** `QuotaGuard` counted no growth on a closed channel. But such a channel still accepts the puts that a `StartClose` has overtaken, and those with a reservation.

**Fix.** It asks the channel whether it is closed for this very write.

**Cost.** Those puts wait for room under the quota, as they do without the close.

**Test.** Two cases of `QuotaBypassTest`, which failed without the fix.

**Open.** A validator's code and watches still pass a quota. That class has an expected failure for each.
