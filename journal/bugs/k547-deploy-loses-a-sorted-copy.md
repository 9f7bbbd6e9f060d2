# A newer record version lost the sorted map that its constructor made

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

**Found by** a model that wrote none of the code, testing values.

**Symptom.** Version 2 of a record clones the arrays of a stored map into a case-insensitive `TreeMap`. Its lookups were case-sensitive. 0.2.0 is right.

**Cause.** A copy with cloned elements is not equal, and replaced the stored map only if it was unmodifiable or a wrapper of a sorted one.

**Fix.** A sorted copy of an unsorted map or set is kept too.

**Test.** `JavaVersionsTest.newerVersionKeepsTheSortedMapOfClonesThatItsConstructorMakes` failed without the fix.
