# A stored Java record changed at each decoding

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

**Found** while fixing record constants.

**Symptom and cause.** Decoding ran the canonical constructor on fields that had already passed it. One that adds a prefix added it again, and one that validates its input could make the value unreadable.

**Fix.** `JavaRecordFactory` runs the constructor, compares its result with the stored fields, and restores those that changed. Skipping the constructor was rejected: it supplies defaults for added fields, and unmodifiable copies.
A server restores with a generated constructor. In a client, reflection and `sun.misc.Unsafe` refuse a record's fields, so the agent exports the JDK's internal `Unsafe`; without an agent, decoding fails with the cause.
If the constructor fills a missing field, its other changes may be a migration, so only those that a second run repeats are undone.
Writes into the collections and arrays that it receives are undone from snapshots. At first those did not enter nested records, whose lists then grew at each decoding.

**Tests.** `JavaConstantsTest.storedRecordKeepsItsFields` and `storedRecordKeepsTheCollectionsOfANestedRecord` failed without the fix.

**Cost.** A shallow copy and comparison of each collection in a decoded Java record, once for each record that encloses it.
