# A process without a Java class changed values that it only passed through

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** After `(swap! a update :version inc)` in a process without the classes, a map with the keys `DriverId[7]` and
`ParcelId[7]` had one entry, and a record with an `EnumSet` no longer decoded in its own application.

**Cause.** A generic record compared as a Clojure record does: `equals` ignored the class, and `equiv` found `7` and `7L` equal.
An `EnumSet` or `EnumMap` with any substitute in it decoded, and so re-encoded, as a plain collection.

**Fix.** A generic Java record compares its class name, and its fields with `equals`. `GenericEnumCollection` keeps the kind and the enum.
If keys still merge, because the class has a finer `equals`, decoding throws `MissingClassError`. Identity equality for such records
was rejected, since `compare-and-set!` could then never succeed.

**Tests.** `JavaVersionsTest.processWithoutTheClassesKeepsTheirValues` and `processWithoutTheClassIsRefusedIfItWouldMergeElements`
failed without the fix. **Cost:** none.
