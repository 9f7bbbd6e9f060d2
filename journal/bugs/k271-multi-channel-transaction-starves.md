# A transaction on several full channels starved among later transactions

**Found by** a model that wrote none of the code, testing the fixes of channels.

**Symptom.** With four channels it timed out, while 700 later puts succeeded.

**Cause.** While it waited for another channel, its turn kept room only from parked writes.

**Fix.** It also keeps room from new transactions, and from those that began to wait later. That order is the same on all channels, so two transactions cannot deadlock. Demand, a waiting `alts!` or an empty poll still admits another transaction, whose caller may be the taker of the other channel.

**Test.** `TransactionTurnTest.turnOnTheFirstChannelIsKeptFromLaterTransactionsUnlessATakerStarves` failed without the fix.

**Cost.** Each such transaction keeps one unit of room unused while it waits.
