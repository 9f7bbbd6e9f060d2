# Records that share a collection took quadratic time

**Replaced in part.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** 4,000 Java records that shared a map of 4,000 entries exceeded the allocation limit of every call. 0.2.0
accepted them.

**Cause.** The fix of k131 copies and compares all arguments around each constructor, and that of k288 scans all fields of
each converted record.

**Fix.** `ConstructorGuard` stops repeating a check after 262,144 elements without a modification, and checks those objects
once more at the end of the value. `StoredVersion` shares the snapshots of one field value between records, and a writer
compares them once. Skipping constructors that only assign was rejected, because one `requireNonNull` would bring the cost
back. A late write was at first undone at the end, which was wrong (k433). Converted records that each
wrapped the shared object in an object of their own still scanned it once each, so `SnapshotGraph` shares the snapshots of each array and Java collection, at any depth.

**Test.** `JavaVersionsTest.recordsThatShareAMapStayWithinTheAllocationLimit` and `recordsThatWrapASharedMapStayWithinTheAllocationLimit` failed without their fixes.
