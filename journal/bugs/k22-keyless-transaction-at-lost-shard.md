# A transaction without keys waited at a shard whose leader had resigned

**Found by** the design review.

**Cause.** The client chose the shard once, from a route that still named a leader.

**Fix.** At each tick, the client moves unsent transactions away from a shard that its gateway reports as unreachable, unless they are calls on one object.

**Test.** `RefusalTest.unsentTransactionsLeaveAShardWithAnOutage` fails without the fix.

**Cost.** None. A transaction that was sent before the leader resigned still waits, since it may have taken effect.
