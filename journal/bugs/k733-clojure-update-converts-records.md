# An update converted the Clojure records that it left unchanged

**Found by** a model, as a tester of real processes.

**Symptom.** After a `swap!` that shipped a newer record class, older processes got `IncompatibleRecordException`, or 500.0 for 500.

**Cause.** Only Java records and generic records retained their stored version.

**Fix.** Instances of a Clojure record class retain it too, also if they have metadata.

**Cost.** One lookup of the run's versions per encoded or decoded value with records.

**Test.** `an-update-that-ships-the-class-does-not-convert-unchanged-records` in `record_version_test.clj` failed without the fix.
