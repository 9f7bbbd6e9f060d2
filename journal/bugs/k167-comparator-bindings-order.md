# A sorted set took the bindings of the call that stored it

**Found** by a model that wrote none of the code, testing function shipping.

**Symptom and cause.** The stored bindings could contradict the order of the elements, so updates lost or duplicated some.

**Fix.** A comparator sees the caller's built-in settings, as in Clojure. `ComparatorBindings` keeps the binding of an application Var only if the elements ascend with it and not without it.

Fewer than two elements show no order, so such a set sorted by the roots. A comparator now also takes its caller's binding of any Var that it can read, by name (`InheritedBindings`).
A call lists digests of the bindings that it omits, and the server requests one as it does a class. Rejected:
- Keeping the bindings of the call that stores an empty set. That is wrong for a later update outside them.
- Requesting without digests. Callers that bind nothing would be repeated too, and an asynchronous one could be overtaken and fail.

**Tests.** `a-stored-comparator-omits-bindings-that-did-not-order-its-elements` and `ShippingDifferentialTest.storedComparatorSeesTheBindingsOfItsCaller` failed without the fix.

**Cost.** Up to two passes of comparisons, and one per bound Var, when a comparator is first stored under bindings.
Each call scans the bindings of its thread, and has about 10 bytes per omitted binding of an application Var.
