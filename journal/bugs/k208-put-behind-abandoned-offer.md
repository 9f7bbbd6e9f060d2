# A put waited for a lost shard behind an offer that had timed out

**Found by** a model that wrote none of the code, testing recorded histories and reading the code.

**Cause.** An offer can wait for undecided transactions, and its session's later puts wait behind it. If the offer was abandoned, those puts still waited for the transactions,
although only a waiting offer is resumed when their coordinator is lost.

**Fix.** The waiters resume as soon as the first of them is neither an offer nor a change of the channel.

**Test.** `ChannelChangeTest.putStopsWaitingForClaimsOnceTheOfferBeforeItIsAbandoned` failed without the fix.

**Cost.** None.
