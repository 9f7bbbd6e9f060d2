# A built-in Var that was redefined as a Var, a map or a multimethod was ignored

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** Under `with-redefs`, the server ran its own function. It also ignored a binding of `*assert*`.

**Cause.** `BuiltIns.isBuiltInVar` took any root other than a `fn` for the original.

**Fix.** A Var with parameter lists whose root is no `fn` has been redefined, and travels by value. So do the few Vars of plain data.
`*assert*` and `*flush-on-newline*` are settings of a call.

**Test.** `redefined-built-ins-travel` in `shipped_definition_test.clj` failed without the fix. **Cost:** two more Var reads per call.
