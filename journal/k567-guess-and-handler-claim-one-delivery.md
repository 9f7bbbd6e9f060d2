# A handler and an unidentified caller claimed one delivery

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** Handlers of equal keywords committed on their own thread or on an executor. `consume` acknowledged 31 to 37 of 5,000 tasks that had no effect.

**Cause.** The executor's guess claimed the delivery of a running handler, which then selected it too. One `held?` was false, and both handlers succeeded.

**Fix.** While a guess has claimed its delivery and an equal one is unclaimed, a caller guesses too, as it does once the guess has settled its delivery.

**Test.** `handler-selects-another-delivery-while-a-guess-has-claimed-its-own` failed without the fix.
