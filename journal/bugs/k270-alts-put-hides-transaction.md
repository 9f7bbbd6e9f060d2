# A waiting `alts!` put hid a transaction from `poll!`

**Replaced.** An unbuffered channel now [refuses the put of a transaction](../turns-for-transactional-puts.md) and that of an `alts!`.

**Found by** a model that wrote none of the code, testing the fixes of channels.

**Symptom.** Polls of an unbuffered channel returned nil until the transaction timed out.

**Cause.** A [turn](k52-puts-without-room.md#the-turn-of-a-transaction) started only after all earlier parked writes, and no poll completes a reservation.

**Fix.** A poll starts the turn of a transaction that only reservations precede.

**Test.** `TransactionTurnTest.pollMeetsATransactionBehindAWaitingAltsPut` failed without the fix.

**Cost.** None.
