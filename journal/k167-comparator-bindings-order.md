# A sorted set took the bindings of the call that stored it

**Found** by a model that wrote none of the code, testing function shipping.

**Symptom and cause.** The stored bindings could contradict the order of the elements, so updates lost or duplicated some.

**Fix.** A comparator sees the caller's built-in settings, as in Clojure. `ComparatorBindings` keeps the binding of an application Var only if the elements ascend with it and not without it.

**Open.** Fewer than two elements show no order, and a later call does not carry the Vars of a comparator that it does not know
(`ShippingDifferentialTest.storedComparatorSeesTheBindingsOfItsCaller` is expected to fail).

**Tests.** `a-stored-comparator-omits-bindings-that-did-not-order-its-elements` failed without the fix.

**Cost.** Up to two passes of comparisons, and one per bound Var, when a comparator is first stored under bindings.
