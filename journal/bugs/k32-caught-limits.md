# A `catch` received the limit errors of a transaction

**Found by** a model that wrote none of the code, testing transactions.

**Symptom.** A body with `(try (alter r ...) (catch ExceptionInfo _ nil))` that passed 2,048 keys, 1,024 puts or 16 MiB
of reads returned normally and committed the part below the limit.

**Cause.** These limits threw an ordinary `LockstepException` and recorded nothing. So did the limits and refusals of a
value that a put encodes, the limit of an ordering key, and the refusals of operations that only a client can do.

**Fix.** All of them are now violations of the run's meter, like the limit on steps: no `catch` or `finally` runs, and the
run fails even if library code swallows the error. Recording the failure in the transaction was the alternative. It would
have let the `catch` clauses run, which the manual rules out.

**Test.** `catch-does-not-receive-an-exceeded-limit` and `catch-does-not-receive-a-refusal` in `failed_run_test.clj`. Both
failed without the fix. **Cost:** none on a call that succeeds.
