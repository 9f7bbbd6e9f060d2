# A `bound-fn` from a handler could not be shipped

**Replaced in part.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing clients. It was a regression since 0.2.0.

**Symptom.** `(swap! price (bound-fn ...))` in a `consume` handler was refused, with an error that named a field of `Delivery`. So was one in a `go` block that had taken a keyword.

**Cause.** The client conveys the caller's deliveries in dynamic Vars, and a `bound-fn` captures a map of all bindings.

**Fix.** `ClientVars` creates these Vars, and that of a local transaction. The encoder omits their entries from each hash map.

**Test.** `consume_test.clj`: `bound-fn-of-a-handler-or-a-go-block-can-be-shipped` failed without the fix.

**Cost.** Up to three lookups for each hash map in a call. Not measured.
