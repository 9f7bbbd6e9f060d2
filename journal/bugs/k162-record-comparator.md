# A captured Java record lost the comparator that its constructor sets

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

**Found** by a model that wrote none of the code, testing function shipping.

**Symptom and cause.** Records of calls and bundles skipped their constructor, which had rebuilt a table whose lambda cannot be encoded.

**Fix.** Once the bundle is linked, the record takes the equal, unmodifiable collections that its constructor makes. Mutable ones are not taken, because the sandbox would not see their changes.

**Tests.** `JavaConstantsTest.recordKeepsTheComparatorThatItsConstructorSets` failed without the fix.

**Cost.** One constructor call per captured record with a collection.
