# A record that copies records into a sorted map loses its comparator

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

Found by a model that wrote none of the code, testing the fix of k484.

A record that 0.2.0 had stored looked its keys up by `equals` after the upgrade. With a method reference as comparator, a new one was refused.

**Cause.** The encoding has no comparator, so the map depends on the constructor's copy. `JavaRecordFactory.isCopy` rejected that copy if its elements
were records of arrays, optionals or patterns, and the unsorted map was restored.

**Fix.** If the constructor's map or set is rejected, `JavaCollections.copyWithHiddenOrder` sorts the stored entries with its comparator.
That needs no comparison of elements. Teaching `isCopy` more types was not tried: each accepted copy loses its sharing, as in k542.

**Cost.** Such a field is sorted twice. A record whose comparator cannot be stored is still refused if its constructor changes the number or the order of the keys.

**Open.** Only a field itself is sorted again. A map that 0.2.0 stored deeper inside a field still depends on `isCopy`:
`JavaRecordFactoryTest.nestedMapOfPatternsThatWasStoredUnsortedGetsTheOrderOfTheConstructor` is expected to fail.

**Tests.** `JavaRecordFactoryTest.mapThatWasStoredUnsortedGetsTheOrderOfTheConstructor` and `JavaConstantsTest.recordThatCopiesRecordsAndPatternsKeepsItsComparators` failed without the fix.
The record of `recordIsRefusedIfItsConstructorSortsOnlyAChangedMap` is now stored correctly. `recordThatChangesTheValuesOfASortedMapKeepsThemAndItsComparator`
and `recordIsRefusedIfItsConstructorChangesTheKeysOrTheOrderOfASortedMap` replace that test.
