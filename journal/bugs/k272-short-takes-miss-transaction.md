# Takes with a short timeout got neither a transaction's value nor a later put

**Replaced.** An unbuffered channel now [refuses the put of a transaction](../turns-for-transactional-puts.md) and that of an `alts!`.

**Found by** a model that wrote none of the code, testing the fixes of channels.

**Symptom.** Takes of 1 ms on an unbuffered channel were empty for seconds.

**Cause.** The take was kept for the transaction's [turn](k52-puts-without-room.md#the-turn-of-a-transaction), and withdrawn before its commit.

**Fix.** The leader defers that withdrawal, as it does a poll. Any later request of the session on the channel ends the wait first, so that none overtakes it. Giving the take a later put instead would starve the transaction.

**Test.** `TransactionTurnTest.withdrawalWaitsForTheTransactionThatItsTakeHasMet` failed without the fix.

**Cost.** Such a take ends after the commit, at most 1 s late.
