# Values that changed silently when stored

**Replaced in part.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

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

**Refused: a wrapper of a collection whose comparator cannot be stored.** It was copied, and looked keys up by `equals`. The JVM does not give out the code of a non-serializable lambda,
and only that code could show whether it agrees with `equals`. So the wrapper is now refused like the collection behind it, which also refuses programs that worked (see k164).
Refusing only a lookup that misses would fail after the value was stored, and probing the comparator with variants of the keys finds only some disagreements.
A field of a Java record is still copied if a trial of the constructor restores a comparator of the same class.

**Tests.** `values-keep-their-identity-where-it-shows`, and in `JavaConstantsTest` `storedViewFollowsItsCollection`, `repeatedViewIsOneObject`, `wrapperKeepsASerializableLambda`,
`overlappingViewsFollowEachOther`, `overlappingListsShareOnlyTheirOwnElements` and `wrapperIsRefusedIfItsComparatorCannotBeStored`, failed without the fix.

**Cost.** An identity table for a value with several dates. A second encoding of a value with a view. On JDK 24 and later, a warning about `Unsafe` if that value has another mutable collection.
