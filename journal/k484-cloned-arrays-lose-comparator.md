# A record that clones arrays into a sorted map loses its comparator

Found by a model that wrote none of the code, testing clients. Open.

Its copies look keys up by `equals`. 0.2.0 is right.

**Cause.** `JavaRecordFactory.restoresComparator` lets the writer omit the comparator, but `isCopy` compares the maps by `equals`, and rejects the constructor's map for its cloned arrays.

No fix was tried.
