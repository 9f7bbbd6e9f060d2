# A wrapper of another sorted collection lost its comparator

Found by the model that fixed k485, looking for the same mistake elsewhere.

The copy of an unmodifiable `ConcurrentSkipListMap` that ignores case looked keys up by `equals`. The same code handled a wrapper of a Clojure sorted map, or of `newSetFromMap` of a `TreeMap`.

**Cause.** That of k485: a wrapper of an unsupported type was encoded as a plain map or set.

**Fix.** The writer takes the comparator from `JavaCollections.findLookupCollection`.

**Cost.** Such a wrapper is refused if its comparator cannot be stored, as a wrapper of a `TreeMap` is.

**Test.** `JavaConstantsTest.wrapperKeepsTheComparatorOfACollectionWithoutAnEncoding` failed without the fix.
