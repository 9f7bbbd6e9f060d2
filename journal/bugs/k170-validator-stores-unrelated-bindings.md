# A validator was stored with bindings that it never read

**Found by** a model that wrote none of the code, testing the fixes of limits and validators.

**Symptom.** Setting the validator `pos?` was refused while an unrelated Var was bound to a local atom, and a large binding
was copied into every ref.

**Cause.** The fix of the bindings of validators kept those that any code of the call could read.

**Fix.** `ReachableVars` follows the objects, Vars and classes that the validator reaches. The same review noticed that a run
looked the bundle of a validator up again at each use, so that a concurrent eviction could throw into a `catch`. A run now
keeps the bundles that it has used; that race has no test.

**Test.** `validator-stores-only-the-bindings-that-it-can-read` in `validator_test.clj`, which failed without the fix.

**Cost.** One search per class or Var of a bundle, only if a validator is set under a binding.
