# K720: A validator misread the records of other objects

- **Found by** a model, as tester.
- **Symptom.** A validator that read another ref saw its record or enum constant as another type, so a forbidden write committed.
- **Cause.** Only the candidate was converted to the classes of the validator's bundle. Stored comparators had the same bug.
- **Fix.** The run knows which stored code is running. `StoredCodeAccess` converts all that this code reads or writes through a handle: values, metadata, arguments, and the values of update functions.
- **Cost.** Stored code that has records, enums, interfaces or exception classes encodes each value that it reads, and decodes it again unless it is plain. An unchanged value is converted once per run.
- **Tests.** `validator_test.clj`, `JavaStoredCodeTest.validatorReadsTheEnumConstantOfAnotherRef`.
