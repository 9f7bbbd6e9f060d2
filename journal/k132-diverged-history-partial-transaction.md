# Choosing a diverged history can leave a transaction half applied

Open. Found in CI: `RolledBackDiskTest` read 9 of 10 cross-shard increments after a second `force` had chosen the returning server's writes.

## Cause

A transaction has committed on one shard, and another shard has not applied it yet. The first `force` continues the first shard
from an older log and restarts its links, so the other shard aborts its part. The second `force` restores the first shard's part alone.

## Fix

None was attempted. The other shard has released the keys, and may have changed them since. `docs/recovery.md` states the limit.

## Test

`RecoveredTransactionTest.choosingADivergedHistoryKeepsItsTransactionAtomic` is expected to fail: one key has the write and the other lacks it.
