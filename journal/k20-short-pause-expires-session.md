# A short pause expired a session while results filled their pool

**Found by** its authors as a documented limit, and shown by a model that wrote none of the code, testing limits.

**Symptom.** A client that was paused for 8 s could never resolve its outcomes.

**Cause.** From half full, the pool reclaimed silent sessions after the taker timeout.

**Fix.** Partial. A session is now reclaimed early only if the pool is full and the session has no connection. Never
reclaiming was considered: then a few crashed clients with large results would block all calls on large objects for 3
minutes. Dropping only the values of results would keep the outcomes, but needs a new outcome in the API ("applied, value
unknown"), and is still to be tried.

**Test.** `LeaderMemoryTest.pausedClientKeepsItsResultsWhileThePoolIsFull` failed without the fix.
`disconnectedClientKeepsItsResultsWhileThePoolIsFull` is expected to fail.

**Cost.** Calls on large objects can wait for a paused client until its connection is closed.
