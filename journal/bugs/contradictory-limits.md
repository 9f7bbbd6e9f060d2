# The configuration check accepted contradictory limits

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** `--check` passed a `max-state-size` above the heap, and a `disk-quota` below `disk-reserve`.

**Cause.** Each value was checked alone.

**Fix.** The check fails for both. A start only warns, because a server that has run with such a file must be able to restart.

**Test.** `CommandLineTest.checkRefusesLimitsThatContradictEachOther`, which failed without the fix.

**Cost.** The check needs the same `LOCKSTEP_JAVA_OPTS` as the server.
