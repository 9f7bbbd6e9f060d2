# A `catch` missed the exception of a validator

**Found by** a model that wrote none of the code, testing clients.

**Symptom.** `catch (OutOfStockException e)` in a transaction did not match that exception from an atom's validator, and
a wider `catch` committed the wrong branch.

**Cause.** Each bundle has its own copy of a class. The candidate was converted for the validator, and the exception was not converted back.

**Fix.** `LinkedBundle.convertException` copies the exception, with its causes and the records in its data, into the classes of the call.
If the call has the class and the exception has no encoding, the call is refused.

**Test.** `JavaApiTest.transactionCatchesTheExceptionOfAValidatorByItsClass`, and
`catch-receives-the-records-in-the-exception-of-a-validator` in `validator_test.clj`. Both failed without the fix.
**Cost:** one copy of an exception that a validator throws.
