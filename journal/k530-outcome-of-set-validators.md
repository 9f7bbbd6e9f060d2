# resolve-outcome answers for one object of set-validators!

Found by a model that wrote none of the code, testing histories. Open.

It reported the call as applied with 81 of 30,000 validators replaced.

**Cause.** `ValidatorReplacer.awaitCalls` passes on one object's exception, with that object's resolution.

No fix was tried.
