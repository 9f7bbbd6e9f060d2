# Without a dead-letter channel, nack! evades max-attempts

Found by a model that wrote none of the code, testing clients. Open.

A handler with three attempts ran 39 times in 4 s.

**Cause.** `DeliveryProcessor` checks the limit before a run only if there is a dead-letter target.

No fix was tried.
