# A put on an unbuffered channel let its transaction overfill another

**Replaced.** An unbuffered channel now [refuses the put of a transaction](../turns-for-transactional-puts.md) and that of an `alts!`.

**Found by** a model that wrote none of the code, testing recorded histories.

**Symptom.** A full channel of size 5 grew to 10 with no taker.

**Cause.** The [permission to put without a taker](k150-two-unbuffered-channels.md) also doubled every fixed buffer of the transaction.

**Fix and cost.** Those of [the turn of a transaction](k52-puts-without-room.md#the-turn-of-a-transaction): a turn is for one channel, and nothing enlarges a fixed buffer.

**Test.** `TransactionTurnTest.putOnAnUnbufferedChannelDoesNotOverfillAnother` failed without the fix.
