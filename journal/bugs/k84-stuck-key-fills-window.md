# Writes that waited for a stuck key blocked other keys

**Found by** a model that wrote none of the code, testing transactions.

**Symptom.** With 500 swaps waiting for one stuck key, the client's other swaps and puts on that healthy shard got no answer.

**Cause.** Admission predicts latency from the running transactions. It left out the parked ones, but not those in the queue of a stuck key.

**Fix.** In an outage it also leaves out those, the transactions whose puts are held, and the ordered calls behind any of them (`StuckTransactions`).

**Test.** `TransactionBacklogTest.transactionsThatWaitForLostShardDoNotFillTheWindow` fails for all three kinds without the fix.

**Cost.** In an outage, each tick visits the shard's sessions and running transactions.
