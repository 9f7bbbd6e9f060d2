# A dead producer's staged parts kept a server short of heap

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

A model that wrote none of the code found this, testing the staging of `PutPart`s. A producer was killed during a step of 300 MB, and the server refused
writes for 3 minutes. Only the refusal of a later part flushed the staged values, and none came before the session expired.

In a shortage, the leader now also flushes a put whose next part has not arrived for 3 s. Discarding the values was rejected: a producer that was only
paused would lose them. `PutPartTest.takersCanFreeThePartsOfADeadProducerOnlyDuringAShortage` failed without the fix.
The cost is that takers get the first outputs of such a step, as they do after a refused part.
