# Values that changed silently when stored

**Found** in an earlier review, and left as a documented difference.

**Symptom and cause.** `(Boolean. false)`, which Clojure treats as true, decoded as `false`. A `Date` that occurred twice decoded as two objects.
A view of a Java collection decodes as a mutable copy.

**Fix.** Tags 39 and 40 keep the first two. Dates have indexes of their own, so stored values keep theirs.
An unmodifiable, synchronized or checked wrapper is encoded as the collection behind it, so it keeps that comparator and identity. A case-insensitive
`TreeMap` behind one had become case-sensitive (`JavaConstantsTest.unmodifiableViewKeepsItsCollection` failed without the fix).

A view whose source is in the same value or call is encoded as that source and its bounds (tag 41, `LinkedViews`). The first view makes the writer scan the
whole value, because a view can precede its source. Always writing the source was rejected: a top-ten `subList` would store the whole list, and a `keySet` its unencodable values.
Refusing was rejected because a function that only returns a map with its `keySet` is right.

**Kept: unmodifiable collections decode as mutable.** Both releases promise that, and `create(List.of())` followed by an update that adds to the list relies on it.

Overlapping views without their source become views of one collection that holds only their elements (`OverlappingViews`). Disjoint ones stay copies, so adding to one page of a list does not invalidate the others.

**Open.** A wrapper of a collection whose comparator cannot be stored looks up by `equals`:
the JVM does not give out the code of a non-serializable lambda, and refusing the wrapper broke working programs (see k164).
Only a lookup that misses can be wrong, but refusing those is not exact either: most comparators agree with `equals`, and only their code could show that.

**Tests.** `values-keep-their-identity-where-it-shows`, and in `JavaConstantsTest` `storedViewFollowsItsCollection`, `repeatedViewIsOneObject`, `wrapperKeepsASerializableLambda`,
`overlappingViewsFollowEachOther` and `overlappingListsShareOnlyTheirOwnElements`, failed without the fix. `wrapperKeepsANonSerializableLambda` is expected to fail.

**Cost.** An identity table for a value with several dates. A second encoding of a value with a view. On JDK 24 and later, a warning about `Unsafe` if that value has another mutable collection.
