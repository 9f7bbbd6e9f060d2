# Unmodifiable wrappers were refused, or became one mutable object

**Found** by a model that wrote none of the code, testing function shipping.

**Symptom and cause.** A wrapper was encoded as the collection behind it, even if that had no encoding or was not in the value.

**Fix.** The writer tries the comparator first, and otherwise copies the wrapper. Two wrappers decode as one object only if the value can modify their collection.
The copy gave wrong lookups if the comparator could not be stored, so that case is refused again (k10).

**Tests.** `JavaConstantsTest.wrapperOfACollectionWithoutAnEncodingIsCopied` and `eachOccurrenceOfAnUnmodifiableWrapperIsACopy` failed without the fix.

**Cost.** Trial encodings of a custom comparator behind a wrapper.
