# A handler's timeout on a full channel still made dead letters

Found by a model, as tester, with no fault. With `:timeout-ms`, a handler that waited in `>!`, in a put clause or for the callback of `put!` used an attempt.
So did one whose put began in the last half of the timeout.

**Cause.** Only blocking puts and futures reported to their `HandlerRun`, and a wait counted only after 1 s or half of the timeout.

**Fix.** A put with a callback and an `alts!` with a remote put clause report too. A wait counts after 100 ms, when a put has probably parked.

**What remains.** A handler whose many puts each wait for less than that uses an attempt. Adding up its waits would retry an endless loop of operations forever.

**Test.** `timeout-of-a-handler-that-waits-for-room-uses-no-attempt` in `postponement_test.clj`, whose four new forms failed before.
