# A view of an identity map loses entries

Found by a model that wrote none of the code, testing clients.

With two equal keys it is stored, and reads with one. The map itself is refused.

**Cause.** `JavaCollections.findBackingCollection` returns the wrapper of an unsupported type, which is encoded as a plain map.

**Fix.** `findLookupCollection` follows wrappers and `newSetFromMap` to the innermost collection, and the writer refuses an `IdentityHashMap` or its key set there.
The bare `keySet()` had the same bug. A view that cannot add keys, and has only enum constants, keywords or classes, behaves as its copy does and is still accepted.

**Cost.** Other views are refused even if their keys differ, because a lookup in the copy could find another key.

**Tests.** In `JavaConstantsTest`, `viewOfAnIdentityMapIsRefused` and `everyViewThatComparesKeysByIdentityIsRefused` failed without the fix.
