# A handler ran past `:max-attempts` while the dead-letter shard was down

Found by a model that wrote none of the code, testing recorded histories and scenarios from public bug reports.
With `:max-attempts 1` it ran 11 times in 20 s.

**Cause.** A move that met an unreachable shard postponed the value, which took back the handler's failed attempt.

**Fix.** Any failed move gives the value back as a failure, and stores the error.

**Test.** `LostShardTest.handlerRunsOnlyItsAttemptsWhileTheDeadLetterShardIsDown`. Seen to fail without the fix.

**Cost.** None.
