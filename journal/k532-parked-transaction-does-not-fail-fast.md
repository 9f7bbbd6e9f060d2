# A transaction that waits for room does not fail fast

Found by a model that wrote none of the code, testing histories. Open.

After one of its shards was lost, it waited 25 s and blamed a channel that was empty by then.

**Cause.** `OriginLeader.tryFailFast` ignores it while `fullChannel` is set, and no probe clears that field during an outage.

No fix was tried.
