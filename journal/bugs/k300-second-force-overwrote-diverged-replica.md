# A second `force` overwrote a diverged replica

**Replaced in part.** [`force` is final](../final-force.md), and no clock chooses a history.

Found by a model that wrote none of the code, testing recovery and limits. After a restart, a diverged replica took part in a `force` that only ended a wait, and then installed the leader's snapshot over the only copy of a write.

- **Cause.** `Replica.acceptLoss` let the next leader overwrite every replica that took part, and divergence is not stored.
- **Fix.** A replica whose log missed an earlier skip of terms, by the reported logs or a lost commit, still asks the leader first.
- **Test.** `LostWritesTest.divergedReplicaIsKeptIfItTakesPartInALaterForce`; it failed without the fix.
- **Cost.** If the majority included that replica, the shard serves nothing until another voter returns, although `force` reports that it resumed.
