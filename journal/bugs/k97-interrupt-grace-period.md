# An interrupt failed a healthy `swap!`

Found by a model that wrote none of the code, testing clients.
The `swap!` threw `outcome-unknown` and still applied, so the `finally` that should undo it never ran.

**Cause.** An interrupt ended every wait at once, so that an outage could not hold a cancelled thread.

**Fix.** An interrupted operation waits up to 5 s more, which covers a failover. Ignoring interrupts was rejected: an outage would hold the thread for the client's whole timeout.

**Test.** `late_reply_test.clj`: `interrupt-does-not-fail-an-operation-that-is-answered`. Seen to fail without the fix.

**Cost.** During an outage an interrupt takes 5 s.
