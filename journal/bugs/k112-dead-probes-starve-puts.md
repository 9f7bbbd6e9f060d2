# Timed-out transactions starved later transactional puts

**Found by** a model that wrote none of the code, testing recorded histories.

**Symptom.** After 3,000 transactions had timed out on a full channel, a new one waited for 20 s while plain puts passed.

**Cause.** A probe's turn counted all remembered probes, and a probe was forgotten only when answered.

**Fix.** A probe that is not repeated expires within 2 s. A turn no longer includes the length of the queue; each overflow delays the next by one match instead.

**Test.** `TransactionBacklogTest.abandonedTransactionsGiveUpTheirTurnsOnFullChannel` fails without the fix.

**Cost.** None.
