# Compare-and-set never matched a converted record

**Found by** a model, as a tester of real processes.

**Symptom.** `compareAndSet` of the value just read always failed for an older record that held an array, or whose added field defaulted to the clock.

**Cause.** It compared the bytes of the stored version with those of the caller's. A default from the clock differs in each decoding.

**Fix.** `EncodingComparison` encodes both values in the caller's version. A field that the stored record lacks, and whose default reads the clock or random numbers, matches any value. The other defaults must follow from it. Storing the default after a failed comparison lost: a failure would write, and older versions could no longer hold the record.

**Cost.** The comparison runs such a record's constructor once per filled field, and once more.

**Test.** `JavaVersionsTest.compareAndSetMatchesAConvertedRecord` and `compare-and-set-matches-a-converted-record-with-an-array` in `record_version_test.clj` failed without the fix.
