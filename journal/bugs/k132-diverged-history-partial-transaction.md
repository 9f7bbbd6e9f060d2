# Choosing a diverged history can leave a transaction half applied

**Replaced.** [`force` is final](../final-force.md), and no clock chooses a history.

Fixed in part. Found in CI: `RolledBackDiskTest` read 9 of 10 cross-shard increments after a second `force` had chosen the returning server's writes.

## Cause

A transaction has committed on one shard, and another shard has not applied it yet. The first `force` continues one of them from an older log, and restarts its links.

- If that is the coordinator, the participant drops its claim. The second `force` brings the decision back, and it finds no claim.
- If that is the participant, it ignores the replayed decision, which the coordinator then trims. The second `force` brings the claim back, and it gets no decision.

## Fix

Each side keeps what the first restart discarded. `RetainedReplays` sends the last replayed decisions again at the next restart. `DroppedClaims` keeps the
ids of the dropped claims and a hash of each key, and applies a late decision once, if its written keys are unchanged and free, its deliveries held and its channels open.

## What cannot be fixed

Let a transaction move a key from x to y on the participant, and let a client move it from x to z between the two recoveries, with an acknowledgement.
The chosen history contains the transaction's other part, and later commits that read it. Applying y loses an acknowledged write of a shard that was never forced.
Undoing the other part discards the history that the operator chose. Running the call again on z can give other writes than those that were committed and returned.
Only refusing the write of z avoids the choice, and that keeps the key blocked until a server returns which the operator has declared lost.
So the participant keeps z, and logs the keys.

## Tests

`RecoveredTransactionTest.choosingADivergedHistoryKeepsItsTransactionAtomic` and `DivergedTransactionTest`, which has both directions, failed without the fix.
Its `transactionIsCompletedAfterALaterWrite` is expected to fail.

## Cost

None per request. After a `force`, a shard keeps the transactions that were in flight on each link until a later one replaces them. Snapshots of format 3 have two more lists.
