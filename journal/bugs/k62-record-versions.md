# After a deploy added a field, stored records were unequal to themselves

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** `(compare-and-set! a @a x)` never succeeded, and `disj` removed nothing. An older Java process got generic records
for values that a newer one had only re-encoded.

**Cause.** The client converted a stored record to its own version. The server lacks the class, and kept the stored fields.
A Java record could hold no further entry, not even a null.

**Fix.** Each call that has a function or a record includes the layouts of the loaded Clojure records in its bundle (`RecordLayouts`), and
`RecordLayout` converts in the same way on both sides. A field that the reader lacks is omitted if it is nil or a primitive zero, which the
writer's version restores. A Java record with any other unknown component stays generic, and a cast or `instanceof` on it is refused.

Rejected:
- Requesting the class of every stored record. The first asynchronous call could then be overtaken and fail, in programs with one version.
- Comparing only the layouts that meet in one run. `(swap! a update :total * 1.25)` has no record to compare with.
- Keeping unknown Java components in a side table. An older process that rebuilds the record would drop them silently.

**Tests.** `record_version_test.clj` (`functions-see-the-version-of-their-caller`, `stored-records-equal-those-of-another-version`) and
`JavaVersionsTest.olderVersionOfARecordSharesValuesWithANewerOne` failed without the fix.

**Cost.** Each call with a function reads one reference per loaded namespace. With core.async loaded, encoding a call of `inc` took 0.8 to 1.4 µs on a busy machine.
 In a process with records, calls of built-in functions share one small bundle.
The descriptor of a Java record names its primitive components.
