# A transducer's inputs entered the recreated channel

Found by a model that wrote none of the code, testing the fixes of channels.
They had been put before `delete!`, and arrived at the next `close!`.

**Cause.** Closing flushes all transducers of the name, and `delete!` reset none.

**Fix.** `delete!` discards the inputs of this client's transducers. The client does not learn of a deletion by another client or a TTL, which `OpenDeliveryIssuesTest` shows.

**Test.** `failure_test.clj`: `deleting-a-channel-discards-the-inputs-of-its-transducers`. Seen to fail without the fix.

**Cost.** None.
