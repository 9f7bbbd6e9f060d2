# A snapshot overwrote a diverged replica

**Replaced in part.** [`force` is final](../final-force.md), and no clock chooses a history.

Found by a model that wrote none of the code, testing the operator's tools. After `force`, the returning holder of 100 lost writes was not listed as
diverged if the leader had shortened its log. It fetched a snapshot.

## Cause

Only an `Append` was compared with the committed log. Also, a restart knew only the commit index in the last entry record, which lags, so
a single lost write was truncated as uncommitted.

## Fix

A replica that has missed skipped terms asks the leader for its last committed entry before it fetches a snapshot. With the log alone, the
leader could not confirm the entry, and every harmless `force` would have ended in a diverged replica. So snapshots keep the first index of the last
1,024 terms. A replica also saves its commit index once its log has been idle for a tick.

An entry that committed in the last two ticks (100 ms) before a stop, or before a follower's next heartbeat, still looks uncommitted. Such a tail
[is kept too](k119-last-write-discarded.md).

## Test and cost

`LostWritesTest.replicaThatReturnsAfterForceIsKeptIfItHasLostWrites` failed without the fix, for one write and for a compacted log. A shard that becomes
idle syncs one more record.
