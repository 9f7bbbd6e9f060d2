# A constructor's write was undone too late

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

**Found by** a model that wrote none of the code, testing the fixes of k10 and k352.

**Symptom.** In a value with an array of 300,000 bytes, a decoded `HashSet` did not contain its own element.

**Cause.** The fix of k352 counted the elements of all constructors together, and then undid writes to shared objects only at
the end of the value. The set had hashed the modified list.

**Fix.** Each constructor has its own count, so one that modifies its arguments early is always checked. A write that is
found only at the end refused the value, until k483.

**Test.** `JavaConstantsTest.largeArgumentOfAnotherRecordDoesNotDelayTheUndoOfAWrite` and
`lateWriteToALargeSharedArgumentIsRefused` failed without the fix.
