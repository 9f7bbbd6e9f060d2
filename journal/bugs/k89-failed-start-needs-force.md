# A failed start made the next one wait for `force`

**Replaced.** [Restart proofs](../restart-proofs.md) have replaced the witness.

Found by a model that wrote none of the code, testing replication. While another server was down, a start that ended before it reached a peer stopped all shards.

## Cause

A witness required consecutive boot counters, and kept only eight boots.

## Fix

The suggested fix was to record on disk whether a boot had opened a replica. A rollback would undo that record, so it was not built. Instead a
[boot that the witness missed cannot have promised anything](k21-power-loss-while-a-peer-is-down.md), and the counters may have gaps. A boot that ends
before its second ping counts as ended, and the last verified boot is never evicted. A refusal is recognized by its exception's type, not by its English text.

## Test and cost

All four cases of `WitnessTest.witnessVouchesAfterStartsThatFailed` failed without the fix. There is no further cost.
