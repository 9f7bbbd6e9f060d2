# A default value followed a nested record's list

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** An update removed an element from the list of a nested record, and the outer record's added field, whose default
was that list's size, changed with it.

**Cause.** The scan for mutable objects (k288) replaced the nested record with its stored version, and so missed the copy
that its constructor had made.

**Fix.** The scan visits the records themselves.

**Test.** `JavaVersionsTest.updateStoresADefaultValueWhoseSourceANestedRecordHasCopied` failed without the fix.
