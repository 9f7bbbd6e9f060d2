# A validator read the root value of a dynamic Var

**Found by** a model that wrote none of the code, testing transactions.

**Symptom.** A validator that was set under `(binding [*capacity* 10] ...)` accepted 500, because the root was 1,000.

**Cause.** Bindings travel with a call, and the validator was stored without them. Conversely, a call with the same
bundle as the validator leaked its own bindings into it.

**Fix.** `StoredBindings` captures the bindings that the bundle can read when the validator is set, and they replace the
caller's while it runs. The payload of a call already had room for them, so stored validators decode as before.
Pushing the bindings is not enough: a validator that realizes a lazy candidate would compute the caller's value under its
own bindings. So the candidate is realized first whenever the bindings differ.

**Test.** `validator_test.clj`. Its tests of kept bindings and of the math context failed without the fix.
**Cost:** one more encoding of the candidate, only if the bindings differ.
