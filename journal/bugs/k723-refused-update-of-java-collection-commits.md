# K723: A refused update of a Java collection committed

- **Found by** a model, as tester.
- **Symptom.** In a transaction, a lambda modified an atom's map in place, and the body caught the validator's refusal. After an earlier write of that atom, the refused change committed.
- **Cause.** The run had one copy of the value, and validated atoms only at their operations. A modification after an operation was not validated either.
- **Fix.** Each nested write of an atom with a validator saves the encoding of a value that is not plain. A failed operation restores it, and the commit validates again if the encoding has changed.
- **Cost.** Such a write encodes its value, which realizes its lazy sequences. So that many writes stay linear, saving ends after 1 MiB per atom and run. The commit then validates the value, and refuses the whole transaction if it is invalid. [K780](k780-validated-atom-realized-sequences.md) limits this to mutable values.
- **Tests.** `JavaStoredCodeTest.refusedUpdateInPlaceHasNoEffect`, `modificationAfterAnUpdateIsValidated` and `refusedUpdateAfterManyWritesDoesNotCommit`.
