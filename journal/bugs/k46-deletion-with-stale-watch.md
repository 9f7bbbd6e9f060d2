# Deleting an object whose watcher was behind stopped its server

**Found by** a model that wrote none of the code, testing transactions.

**Symptom.** A `NullPointerException` in `WatchTable.createCatchUpEvent` ended the leader's process, and two of three servers in one run.

**Cause.** The listener of a deletion runs after the object is removed and before its watches end. It sent the session's
backlog at once, and a stale watch asked for the current value of an absent object.

**Fix.** The catch-up event of an absent object is its deletion. Expiry and deletion in a transaction use the same path.

**Test.** `WatchTest.deletionEndsAStaleWatchThatCanReceiveAgain`, which threw without the fix. **Cost:** none.
