# A rollback to just before an exit looked current

Known from [rolled-back-disks.md](rolled-back-disks.md). A witness vouched with a position that could be 50 ms old, or two failure timeouts after a reset.
A disk that was rolled back, or damaged, within that time then voted without an acknowledged write.

## Fix

| Gap | Closed by |
|---|---|
| Reports followed a timer | The network loop writes a report to every peer's socket before any frame that depends on a new synced position. If a socket does not take it at once, the connection is reset, since an exit would drop the report and still close in order. |
| After a reset, the witness assumed that peers which were down at the last ping stayed down | A node exchanges data with a returning peer only when every witness has answered a ping that lists it, or can no longer vouch. A failed peer stays listed until all that was exchanged with it is synced. |
| A failed write consumed a socket's error, so that a reset read as an orderly close | The transport reports the write's error. |

Not built: treating every peer that was alive at an exit as unobserved. It costs nothing per write, but two servers that crash together could not resume with one of them.

A proxy between servers that closes a connection in order, or a firewall that rejects, still passes for the end of a process.

## Tests and cost

These failed without the fix: `WitnessTest.rollbackOfTheLastWriteBeforeAnExitIsDetected`, `rollbackOfWritesWithAPeerThatHadJustReturnedIsDetected`, and
`NettyNetworkTest.resetThatAWriteDetectsIsNotAnOrderlyClose`.

Every sync costs one small packet to each peer. A reconnection takes one more round trip, or up to two failure timeouts if another peer has just failed.
