# A call in an unguarded JDK loop makes its server exit

**Found by** its authors, as a documented limit. No allowed method is known to have such a loop today.

**Symptom.** The server exits after 20 s. The others refused the call for a minute, and the restarted one not at all, so a
client that repeated the call could end one server after another.

**Cause.** An abort retransforms the JDK class, which does not change a running frame. So a loop that calls no method runs on.

**Fix.** Partial. A call that has stalled for 10 s of CPU time is refused for a day, and a node tells each peer that comes up
of its refusals. Shorter stalls keep the minute, because a busy machine can cause them. The first exit remains: JDK 20 removed
`Thread.stop`, and a check in every JDK loop would slow the server's own strings and maps, and miss the intrinsics.

**Test.** `LongCallTest.callThatEndsAServerStaysRefusedAfterItsRestart` failed without either half of the fix.
`MeterTest.jdkLoopWithoutAGuardIsAborted` is expected to fail.

**Cost.** The same code with the same arguments stays refused for a day, even if its data has changed.
