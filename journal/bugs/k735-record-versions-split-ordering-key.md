# Two versions of a record were two ordering keys

**Found by** a model, as a tester of real processes.

**Symptom.** After a Clojure record gained a nil field, two tasks of one key were held together.

**Cause.** A record is encoded as the map of all its entries.

**Fix.** A record with a nil entry is refused as a key. No key changes its bytes. A transaction encodes its keys on the server, so it now has a third argument, and one of release 0.4, which lacks it, is not refused. Omitting nil entries lost: release 0.4 has stored and still sends them, and derives a topic's partition from those bytes, so the upgrade itself would split keys.

**Cost.** A program with such keys must pass a map. `(into {} key)` has the bytes that the record had.

**Test.** `OrderingKeyEncoderTest.recordWithANilFieldIsRefused` failed without the fix.
