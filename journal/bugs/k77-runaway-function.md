# A runaway function ended a server with a full state

**Found by** a model that wrote none of the code, testing limits.

**Symptom.** With large values at 98% of `max-state-size`, an infinite sequence sometimes caused an `OutOfMemoryError` on a
thread of the server.

**Cause.** The state can take twice its 40%, and calls could take a further third of the heap.

**Fix.** Calls share at most half of what remains after twice the state, and at least 32 MiB. The measured use of the heap
was rejected as a basis, because it includes garbage and would fail valid calls at random.

**Test.** `SandboxEvaluatorTest.callsShareOnlyTheHeapThatTheStateLeaves`, which failed without the fix.

**Cost.** On a nearly full server, calls may allocate less.
