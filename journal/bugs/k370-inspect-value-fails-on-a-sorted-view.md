# `inspect value` failed on a view of a sorted Java map

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** A stack trace for `[m (.headMap m 2)]`, where `m` is a `TreeMap` ordered by `>`.

**Cause.** Creating a range compares its bounds, and the printer decoded no comparator.

**Fix.** The printer uses Clojure's own orders. A view that needs application code is printed as a form of its source and bounds.

**Test.** Both cases of `InspectCommandTest.printsViewsOfAMapWithAComparator` failed without the fix.

**Cost.** A short list per decoded range.
