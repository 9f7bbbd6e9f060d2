# K780: A write of a validated atom realized its lazy sequences

- **Found by** a model, as tester of the fixes of K636, K720 and K723, by running the same programs on release 0.4.
- **Symptom.** In a transaction, a lazy sequence saw earlier values of refs, or threw for an element that nothing used. After many writes, the commit validated an immutable value again, and could refuse it. Many writes, or many validators that read one written ref, exceeded the CPU limit.
- **Cause.** Each write encoded the value to undo a modification in place, and again if the validator had no locale. A built-in function such as `map?` has none.
- **Fix.** `Mutability` classifies a value without realizing it. Only a mutable one is saved, and an immutable one is neither restored, validated again nor converted for each validator. A built-in validator first runs with the caller's locale, and runs again only if it has read that.
- **Cost.** A modification in place of a value that also has a sequence is not undone. The commit validates it.
- **Still open.** A validator with an interface or an exception class converts its candidate at each write, and an object that it reads after each write of that object. The commit validates a mutable value again after 1 MiB of saving.
- **Tests.** The last three of `validator_test.clj`. `JavaStoredCodeTest.validatorWithAnExceptionClassAllowsManyWritesOfALargeValue` is an expected failure.
