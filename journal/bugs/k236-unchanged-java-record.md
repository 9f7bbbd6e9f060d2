# An update converted Java records that it left unchanged

**Found** by a model that wrote none of the code, testing clients.

**Symptom and cause.** A newer version encoded the defaults of its constructor into every record of a value that it updated. The older version could no longer cast its own records.

**Fix.** A run keeps the stored version of each converted record (`StoredVersion`), and encodes that. It encodes the new version if a mutable default was modified, or if
the constructor used the clock or random numbers. A weak map for the whole process was rejected, because it would retain decoded values outside the memory pools.

**Tests.** `JavaVersionsTest.updateDoesNotConvertTheRecordsThatItLeavesUnchanged` failed without the fix. The two `updateStores...` tests cover the exceptions.

**Cost.** Three thread-local reads per Java record on a server, and an encoding of the defaults of each converted one. An update that returns its argument no longer migrates records.
