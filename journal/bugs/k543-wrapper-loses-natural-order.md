# A wrapper of another sorted collection lost its natural order

Found by a model that wrote none of the code, testing the fix of k540.

The copy of an unmodifiable `ConcurrentSkipListMap` with the key 1.50 did not find 1.5. That of a wrapped `(sorted-map 1 :a)` did not find `(int 1)`.

**Cause.** `JavaCollections.writeCollection` chose a sorted kind only for a comparator other than null, and treated Clojure's default as null.

**Fix.** The kind depends on whether the innermost collection is sorted. Clojure's default order is stored as `compare`.
A first attempt refused a wrapper that a function created, because a server stored only the built-in functions that the code names. `LinkedCode` now always knows `compare`.

**Cost.** A wrapper of a Clojure sorted collection also stores that built-in comparator.

**Tests.** In `JavaConstantsTest`, `wrapperKeepsTheNaturalOrderOfACollectionWithoutAnEncoding` and `wrapperKeepsTheDefaultOrderOfAClojureSortedMap` failed without the fix.
`stored_comparator_test.clj` covers the wrapper that a function creates.
