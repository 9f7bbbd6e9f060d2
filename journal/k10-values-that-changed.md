# Values that changed silently when stored

**Found** in an earlier review, and left as a documented difference.

**Symptom and cause.** `(Boolean. false)`, which Clojure treats as true, decoded as `false`. A `Date` that occurred twice decoded as two objects.
A view of a Java collection decodes as a mutable copy.

**Fix.** Tags 39 and 40 keep the first two. Dates have indexes of their own, so stored values keep theirs.
An unmodifiable, synchronized or checked wrapper is encoded as the collection behind it, so it keeps that comparator and identity. A case-insensitive
`TreeMap` behind one had become case-sensitive (`JavaConstantsTest.unmodifiableViewKeepsItsCollection` failed without the fix).

**Open: other views,** such as `subList` and `keySet`, and wrappers of a collection that a lambda sorts. The released manual promises a mutable copy, and programs rely on it: `create(List.of())` followed by an update that adds to
the list. Refusing views, or keeping them unmodifiable, would break those. Restoring the link needs the private fields of their JDK classes,
many of which are not serializable and so cannot be read from JDK 24 on without a warning.

**Open: constructors.** Each decoding of a stored Java record runs its canonical constructor, so one that is not idempotent changes the fields again.
The JDK has no other way to create a record in a client: reflection and `Unsafe` both refuse its fields. `JavaConstantsTest.storedRecordKeepsItsFields` is expected to fail.

**Tests.** `values-keep-their-identity-where-it-shows` failed without the fix. `JavaConstantsTest.storedViewFollowsItsCollection` is expected to fail.

**Cost.** An identity table for a value with several dates.
