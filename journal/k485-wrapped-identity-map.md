# A view of an identity map loses entries

Found by a model that wrote none of the code, testing clients. Open.

With two equal keys it is stored, and reads with one. The map itself is refused.

**Cause.** `JavaCollections.findBackingCollection` returns the wrapper of an unsupported type, which is encoded as a plain map.

No fix was tried.
