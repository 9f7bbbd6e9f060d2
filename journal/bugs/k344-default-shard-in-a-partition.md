# In a partition, a transaction on one working shard timed out

**Found by** a model that wrote none of the code, testing recorded histories and outages.

**Cause.** A transaction with no predicted name goes to a random default shard. If that was on the other side of a partition among servers, it parked there, although its client reached the needed shard.

**Fix.** The client marks such a transaction as fail-fast. The refusal is logged, so the client can send it again, to the shard that the refusal names.
A read must first prove that this shard answers: a request to a lost leader would turn `unavailable` into `outcome-unknown`.
A refusal for a stuck key can name an unrelated shard, so a second redirect is allowed.

**Rejected.** Choosing the origin by a captured channel misses lookups by name, and sends transactions to a shard that they may not need.

**Test.** `RedirectTest` failed without the fix.

**Cost.** Only in an outage: one refusal and one read, which can delay a fail-fast error by 2 s.

**Predicted names.** A transaction that was sent to the shard of an unused, predicted key waited in the same way: 4 of 8 timed out on two partitioned servers.
Now every `dosync` whose caller waits is redirected, and still only after a logged refusal. `RedirectTest.transactionLeavesTheShardOfAPredictedName` failed without that.
One that needs both sides is refused twice before it waits.

**Still open.** A fail-fast transaction with a predicted name or a delivery is not redirected, since the read could delay each error of a consumer by 2 s (`RedirectTest.failFastTransactionLeavesTheShardOfAPredictedName`, expected to fail).
No transaction is redirected if the shard answers only after the read has failed.
One that was sent to a shard before its loss cannot move (`RefusalTest.sentTransactionLeavesAShardWithAnOutage`, expected to fail).
The client cannot distinguish a lost request from one that committed there and lost its reply, so a second copy could apply twice.
Avoiding that needs a run before the choice of every origin, which adds a round trip to every transaction.
