# A deletion threw `unavailable` after deleting everything

**Found by** a model, as a tester of real processes.

**Symptom.** `ls/delete!` promised that nothing had changed, and all values were gone.

**Cause.** The client passed on the errors of its later steps. `FanOut` also reported one partition's refusal although others had applied the request.

**Fix.** From version 5 on, one request to the [coordinator](../topic-coordination.md) decides the outcome, and cannot be abandoned once it is logged. In version 4, and for `seek!`, any error after a possible effect is `outcome-unknown`.

**Cost.** None.

**Test.** `TopicProcedureTest`, `TopicLifecycleTest.aDeletionThatDoesNotReachTheDescriptorHasNoEffect` and `aDeletionOutlivesItsLeaderAndTakesEffectOnce`.
