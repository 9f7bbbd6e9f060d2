# A record's deep copy separates a shared deque

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

Found by a model that wrote none of the code, testing the fix of k484, which caused it.

An update put one deque under two keys of a record's `HashMap`. An element added through one key was then missing under the other.

**Cause.** `JavaRecordFactory.isCopy` accepted any map of another class with copied entries, so the stored map was no longer restored.

**Fix.** It accepts such a copy only if that can restore what the encoding lacks: it is unmodifiable, or has or holds a wrapper's hidden order.

**Cost.** The other copies are undone again, for which a client loads the agent.

**Open.** An accepted copy, such as one into a `LinkedHashMap` or by `Map.copyOf`, still has its own elements and order. Undoing every copy would make
unmodifiable fields mutable, and every defensive copy need the agent, so it was not tried. `equalCopyOfAConstructorKeepsASharedDeque` is expected to fail.

**Test.** `JavaRecordFactoryTest.recordThatCopiesDequesKeepsOneThatIsSharedLater` failed without the fix.
