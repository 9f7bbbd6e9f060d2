# A captured record lost its comparator

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

**Found by** a model that wrote none of the code, testing the fixes of k10 and k352.

**Symptom.** A constructor copied the values of its map into new lists, in a `TreeMap` that ignores case. A function that
captured the record looked keys up by `equals`.

**Cause.** A captured record adopts its constructor's collection only if that adds no mutable object, because the sandbox
must know every object that a function could modify.

**Fix.** A copy with a hidden comparator is adopted, and its mutable objects are reported to the sandbox.

**Test.** `JavaConstantsTest.recordThatCopiesItsElementsKeepsItsComparator` failed without the fix.
