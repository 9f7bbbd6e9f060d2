# One value that did not decode ended every scan of its prefix

**Found** by a model that wrote none of the code, reading `ScanIterator`.

**Symptom.** After a deploy made one stored value undecodable, no `ls/scan` could pass it or name its handle.

**Cause.** The iterator threw while it created the entry, which ends a sequence or a reduction.

**Fix.** The scan returns an `UndecodableEntry`, which throws only when its value is read.

**Test.** `a-scan-continues-after-a-value-that-does-not-decode` failed without the fix. **Cost:** none.
