# A watch missed commits from before `remove-watch`

**Found by** two models that wrote none of the code, testing recorded histories and transactions.

**Symptom.** After a stall or a change of leader, `remove-watch` returned normally and up to 862 of 2,000 earlier commits never reached the watch.

**Cause.** The client took the reply to a read as proof that earlier events had arrived. It accepted that reply from any
connection, but dropped the events of an old one. It also ignored a read that timed out.

**Fix.** `WatchBarrier` repeats the idempotent `Watch` request, and waits until the subscription has reached the version in
the result. That depends on no order between messages. Accepting the read only from the current connection was
rejected, because it still fails when the session has expired. A shard accepts a repeated `Watch` during a shortage and at
its limit of watches. If the shard is unavailable, nobody can tell which commits preceded the call, so the watch ends and
the timeout is reported.

**Test.** The two tests of barriers in `WatchSubscriptionsTest`, which fail if a barrier completes at the reply, as the read did.
**Cost:** `remove-watch` logs one more entry instead of a read.
