# K653: a handle in captured data selected the credential of a transaction

**Found by** a model, as a tester of permissions and quotas.

**Symptom.** In a process with several credentials, a write through a read-only client's ref committed, and a permitted one was denied.

**Cause.** `ls/dosync` ran on the client of the first channel handle at any depth of its captured values.

**Fix.** It refuses a body that reaches clients of two principals. Preferring the predicted keys lost: only a run shows which handles a body uses, so a wrong prediction would still select the credential.

**Cost.** Such a transaction is refused even if it only stores the other handle.

**Test.** `a-transaction-that-reaches-two-principals-is-refused` in `access_test.clj`, which failed without the fix.
