# A burst of `swap-async!` calls that read another shard timed out

**Found by** a model that wrote none of the code, testing the fixes of channels and ordering.

**Cause.** The fix of their order ran such calls one at a time, at two commits each. 20,000 of them had taken 2.3 s, and now exceeded their timeout.

**Fix.** A call whose predecessor has an attempt begins its own, runs once to discover its keys, and waits with them. That is a wait for a lower rank, so it cannot deadlock.
It leaves the queues only if the predecessor parks or moves to a higher rank.

**Test.** `OrderedCallTest.burstOfCallsThatReadAnotherShardSharesItsCommits` fails without the fix.

**Cost.** A call behind one that uses another shard can run once more, with no effect.
