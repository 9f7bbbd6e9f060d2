# A transaction that waited for another channel starved a polling taker

**Replaced in part.** An unbuffered channel now [refuses the put of a transaction](../turns-for-transactional-puts.md) and that of an `alts!`.

**Found by** a model that wrote none of the code, testing clients.

**Symptom.** A transaction put on A and B, and waited for B. An `alts!` put waited behind it on A, whose buffer of 1 was empty. Every `poll!` of A returned nil.

**Cause.** The turn of the transaction kept the room. A poll takes the value of a parked put directly, but an `alts!` put parks a reservation, which has no value. Only a waiting take freed room for it.

The same mistake: an `alts!` over three or more channels sends a `Peek`, and no poll if that finds nothing. Turns ignored peeks, so with `:default` such a call could also miss a later transaction, or one behind an `alts!` put on an unbuffered channel.

**Fix.** After a poll or a peek that finds nothing, if all started turns wait for other channels, the leader logs a transaction count below the buffer size. That admits one reservation, and the next update restores the count. A peek now also affects the turns as a poll does. The first poll still returns nil.

**Tests.** `TransactionTurnTest.idleTurnYieldsItsRoom*` and `repeatedPeekFindsATransactionBehindAWaitingAltsPut` failed without the fix.

**Cost.** Two log entries for each such poll. The transaction then waits until the admitted value is taken.
