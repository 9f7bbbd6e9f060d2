# A `catch` received the refusal of record keys

**Found by** a model, as a tester of real processes.

**Symptom.** `(try @slots (catch Exception _ #{}))` in an older version caught `IncompatibleRecordException`, and the transaction overwrote the set.

**Cause.** Reads through a handle did not abort the run, and writes did so for other exceptions only.

**Fix.** Each handler of shipped code rethrows a `MalformedDataException`, wherever it arose. Reads abort the run as writes do.

**Cost.** None.

**Test.** `no-catch-receives-the-refusal-of-a-key` in `record_version_test.clj` failed without the fix.
