# `ls/dosync` wrote the wrong ref after a key that is also the name of a macro

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** After `(let [{targets :for} order] ...)`, `(for [depot targets] (alter (depots depot) inc))` used an outer `depot`.

**Cause.** The prediction took every keyword and symbol of a pattern for a local. It then walked `for` as a function call, and hoisted its selection.

**Fix.** The locals come from `clojure.core/destructure`. That also covers quoted keys and the expressions of `:or`.

**Test.** `only-the-locals-of-a-pattern-shadow-macros` in `prediction_test.clj` failed without the fix. **Cost:** none.
