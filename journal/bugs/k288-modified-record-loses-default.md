# A Java record that was modified in place lost a derived default

**Found by** a model that wrote none of the code, testing the fixes of the clients.

**Symptom.** An update removed a stop from a list, and the added field that counted the original stops changed with it.

**Cause.** The fix of k236 stored the record in its old version, because it watched only the objects that the two versions
did not share.

**Fix.** Any change to a mutable object of the record stores the new version.

**Test.** `JavaVersionsTest.updateStoresADefaultValueWhoseSourceItModifies` failed without the fix.

**Cost.** One encoding of each converted record, in place of its defaults alone.
