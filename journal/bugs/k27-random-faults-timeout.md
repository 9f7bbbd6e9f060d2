# `random-faults` could time out on a sound cluster

**Found by** a model that wrote none of the code, reviewing the tests.

**Symptom.** The wait for the end of all transactions could expire after a client had been killed.

**Cause.** It waited 3 minutes, and the state of a killed client lasts 3 to 6.

**Fix.** The scenario sets a session timeout of 1 minute. The wait is unchanged, and the caveat in the manual is gone.

**Test.** `each-fault` in `VerifyCommandTest` kills clients in every run.
