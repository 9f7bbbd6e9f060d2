# A stored comparator held all bindings of the storing call

**Found** by a model that wrote none of the code, testing function shipping.

**Symptom and cause.** The server kept every bound Var of the bundle, so 100 small sets exceeded the size limit.

**Fix.** It keeps only the bindings that the order of the elements needs; see k167.

**Tests.** `a-stored-comparator-omits-bindings-that-it-does-not-read` failed without the fix.

**Cost.** As k167.
