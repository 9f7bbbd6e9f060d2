# A sorted set did not find its elements after a field was added

**Found** by a model that wrote none of the code, testing function shipping.

**Symptom and cause.** Conversion changed the hash of the keys, by which the comparator ordered them, and the reader trusted the stored order.

**Fix.** The reader sorts a collection again if it converted one of its keys. Such keys are then stored in the version that ordered them.

**Tests.** `a-sorted-set-finds-its-elements-in-another-version` failed without the fix.

**Cost.** Decoding runs the comparator until the reader's version has stored the collection.
