# A short pause expired a session while results filled their pool

**Found by** its authors as a documented limit, and shown by a model that wrote none of the code, testing limits.

**Symptom.** A client that was paused for 8 s could never resolve its outcomes.

**Cause.** From half full, the pool reclaimed silent sessions after the taker timeout.

**Fix.** No session expires early. Alone, that would let a few crashed clients with large results block all calls on large
objects for 3 minutes. So the results of a silent client leave the pool, and count only toward `max-state-size`, which is ten
times as large and always included them. During a critical shortage no further results leave the pool, which bounds the heap.
A first attempt reclaimed only sessions without a connection, and so still lost the outcomes of a client behind a network
failure. Dropping only the values of results would need a new outcome in the API ("applied, value unknown").

**Test.** `LeaderMemoryTest.pausedClientKeepsItsResultsWhileThePoolIsFull` and
`disconnectedClientKeepsItsResultsWhileThePoolIsFull` failed without the fix. Two more cases check the bounds.

**Cost.** Many clients that crash with large results within one session timeout can cause a heap shortage until they expire.
During a critical shortage, calls on large objects can wait for as long.
