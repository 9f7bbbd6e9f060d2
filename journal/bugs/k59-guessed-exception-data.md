# The lazy data of an exception held guessed values

**Found by** a model that wrote none of the code, testing transactions.

**Symptom.** `(throw (ex-info "no stock" {:stock (map deref depots)}))` reported `(10 10 10 10)` for refs that held 10 to 40.

**Cause.** Encoding the exception realized the sequence after the last check for missing keys, so substitutes reached the caller.

**Fix.** `TransactionRunner` checks again after the encoding, also if that throws. `IsolatedEvaluator` had the same mistake
twice: it reported an exception without its lazy data, and a modified constant, before it looked for missing keys.

A related lead was real too: the validator of a ref could `delete!` another ref. That now throws, as its other writes do.

**Test.** `lazy-exception-data-has-the-values-of-the-refs` and `validator-of-a-ref-cannot-delete-a-ref` in
`failed_run_test.clj`. Both failed without the fix. **Cost:** such a transaction acquires the further keys before it fails.
