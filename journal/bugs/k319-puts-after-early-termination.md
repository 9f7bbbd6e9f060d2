# A close let in puts that followed a transducer's early termination

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** A put after a completed `(take 110)` got true or no callback, if puts were queued in the client and `close!` followed.

**Cause.** `StartClose` overtook the transducer's queued `CloseChannel`, and the shard accepted the session's puts until `FinishClose`.

**Fix.** A session's own `CloseChannel` ends its closing reservation too.

**Test.** `PutAdmissionTest.overtakenCloseRefusesTheLaterPutsOfItsSession` failed without the fix.

**Cost.** None.
