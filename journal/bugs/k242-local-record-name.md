# A local record printed another name once its class file had changed

**Found** by a model that wrote none of the code, testing clients.

**Symptom and cause.** `toString` gave `Outer$1Label[...]`. The class file that the JVM passes to an agent lacks the `EnclosingMethod` attribute.

**Fix.** `ClassEmitter` restores it by reflection.

**Test.** `JavaVersionsTest.localRecordKeepsItsNameAfterItsClassFileChanges` failed without the fix. **Cost:** none.
