# Blocking transactions within the limits were refused

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** A client with one `dosync` that waited for a full channel got `limit-exceeded` for half of its other transactions,
while another client used a ref of 100 KB. A pause of two servers had the same effect.

**Cause.** With the pool of transaction values full, a session was refused if none of its requests had ended for 1 s. That rule
prevents a deadlock with transactions that wait for a later request. But those have stopped counting against this pool.

**Fix.** Such a transaction always waits. Retrying at ticks would let a busy client overtake it without end, so each session
puts one transaction in the shard's queue for that pool. The estimate stays high, because remote sizes are unknown.

**Test.** `LeaderMemoryTest.transactionsWaitForTheirPoolDuringALongCommit` and
`transactionGetsItsPoolBeforeTheBacklogOfAnotherClient`. Both failed without the fix.

**Cost.** None.
