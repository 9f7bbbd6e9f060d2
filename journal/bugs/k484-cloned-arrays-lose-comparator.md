# A record that clones arrays into a sorted map loses its comparator

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

Found by a model that wrote none of the code, testing clients.

Its copies look keys up by `equals`. 0.2.0 is right.

**Cause.** `JavaRecordFactory.restoresComparator` lets the writer omit the comparator, but `isCopy` compares the maps by `equals`, and rejects the constructor's map for its cloned arrays.

**Fix.** `isCopy` compares the entries of maps and sets of different classes. `restoresComparator` requires `isCopy` too.

**Cost.** A record is refused if its constructor both changes the entries and sorts them with a comparator that cannot be stored. Its copies had lost the comparator. k541 narrowed that refusal.

**Tests.** In `JavaConstantsTest`, `recordThatClonesArraysKeepsItsComparator` and `recordIsRefusedIfItsConstructorSortsOnlyAChangedMap` failed without the fix. k541 replaced the latter.
