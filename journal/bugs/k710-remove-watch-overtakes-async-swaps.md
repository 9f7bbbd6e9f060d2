# `remove-watch` overtook earlier `swap-async!` calls

Found by a model, as tester, with no fault. The events of the thread's unfinished swaps were lost with no report.

**Cause.** `WatchBarrier` asked the shard for the atom's version at once, ahead of calls that waited in the client or for another shard.

**Fix.** It follows the unfinished calls on its key, as a read and a new watch do.

**Cost.** `remove-watch` waits for those calls.

**Test.** `UnfinishedCallsTest.barrierBeforeTheRemovalOfAWatchFollowsTheCall` failed before.
