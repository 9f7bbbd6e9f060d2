# A rollback to just before an exit looked current

**Replaced.** [Restart proofs](../restart-proofs.md) have replaced the witness.

Known from [rolled-back-disks.md](../rolled-back-disks.md). A witness vouched with a position that could be 50 ms old, or two failure timeouts after a reset.
A disk that was rolled back, or damaged, within that time then voted without an acknowledged write.

## Fix

| Gap | Closed by |
|---|---|
| Reports followed a timer | The network loop writes a report to every peer's socket before any frame that depends on a new synced position. If a socket does not take it at once, the connection is reset, since an exit would drop the report and still close in order. |
| After a reset, the witness assumed that peers which were down at the last ping stayed down | A node exchanges data with a returning peer only when every witness has answered a ping that lists it, or can no longer vouch. A failed peer stays listed until all that was exchanged with it is synced. |
| A failed write consumed a socket's error, so that a reset read as an orderly close | The transport reports the write's error. |

Not built: treating every peer that was alive at an exit as unobserved. It costs nothing per write, but two servers that crash together could not resume with one of them.

A proxy between servers that closes a connection in order still passes for the end of a process.

## A firewall that rejects

Found by a model that checked this entry. A reset followed by a refusal counted as an exit, so a witness behind such a rule vouched for a disk that was
rolled back later. A refusal now ends only a boot that was never verified. `WitnessTest.firewallThatRejectsIsNotTakenForAnExit` failed without that.
A crash that resets the connection, where it would normally close in order, now counts as a power loss.

A rule that began while the server was stopped could still hide all of its next boot. That boot needs a peer to commit, and the witness can see the rule in that peer:
its port is refused within 3.75 s of a ping, which is too soon for a reboot, and no exit follows. The witness then vouches for no longer restart without that peer.
`WitnessTest.firewallThatRejectsDoesNotHideAWholeBoot` failed without that. The cost is the same wait after a peer's crash that resets its connection.

One case remains (`WitnessTest.firewallThatRejectsDoesNotHideAWholeBootWithASilentPeer`, expected to fail): that peer is already silent when the rule begins.
The witness then receives exactly the packets of a server that stayed down and a peer that lost power, and the rolled-back disk is the same too.
Distrusting refusals would make every restart of over 3.75 s need `force` while another server is down, which the guarantees rule out.

An earlier test stopped that peer too. It showed no bug: it failed in its setup, because the two restarted servers never committed a write.

## Tests and cost

These failed without the fix: `WitnessTest.rollbackOfTheLastWriteBeforeAnExitIsDetected`, `rollbackOfWritesWithAPeerThatHadJustReturnedIsDetected`, and
`NettyNetworkTest.resetThatAWriteDetectsIsNotAnOrderlyClose`.

Every sync costs one small packet to each peer. A reconnection takes one more round trip, or up to two failure timeouts if another peer has just failed.
