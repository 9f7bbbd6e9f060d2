# Concurrent `add-watch` calls waited one timeout each

**Found by** a model that wrote none of the code, testing the fixes of the clients.

**Symptom.** On an unreachable shard, six calls with one key ended after one to six timeouts.

**Cause.** The fix of k252 retried after every failure of the earlier call.

**Fix.** It retries only after `not-found`.

**Test.** `concurrent-add-watch-calls-share-a-timeout` in `outage_test.clj` failed without the fix.
