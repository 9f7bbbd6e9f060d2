# A lookup in a sorted collection threw if its argument held a local object

**Found** by a model that wrote none of the code, testing function shipping.

**Symptom and cause.** The sandboxed comparator copied both elements whole.

**Fix.** A part without a copy becomes a placeholder that refuses its use. Only an unrealized delay makes that the first attempt, because a type test cannot be refused and a real copy answers it correctly.

**Tests.** `an-element-in-a-client-may-hold-local-objects` failed without the fix.

**Cost.** A failed encoding per such comparison.
