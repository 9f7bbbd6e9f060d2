# A handler and an unidentified caller claimed one delivery

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** Handlers of equal keywords committed on their own thread or on an executor. `consume` acknowledged 31 to 37 of 5,000 tasks that had no effect.

**Cause.** The executor's guess claimed the delivery of a running handler, which then selected it too. One `held?` was false, and both handlers succeeded.

**First attempt.** While a guess had claimed its delivery, a caller guessed too. A guess that only checks then made a handler acknowledge another's delivery, and up to 162 of 1,500 tasks were lost.

**Fix.** That of `k569-acknowledgement-makes-a-guessed-check-false.md`.

**Test.** `handler-selects-another-delivery-after-a-guess-has-finished-its-own` failed without the fix.
