# An `alts!` put won without a taker after a short outage

**Replaced.** An unbuffered channel now [refuses the put of a transaction](../turns-for-transactional-puts.md) and that of an `alts!`.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** `(alts!! [[ch v] ch (timeout 12000)])` on an unbuffered channel never returned after an outage of 4 s.

**Cause.** The call keeps offering to its own take. An offer whose withdrawal had no answer for 2 s won, and became a plain put.

**First fix.** A parked clause kept the call's lock for up to 30 s. That blocked threads, and the put still won after a longer outage or at the start of the call.

**Fix.** The offer still ends all clauses after 2 s, which frees the lock. If the shard then answers that no taker got the value, `alts!`, `alts!!` and `do-alts` start again with the same clauses. No clause has had an effect, and an expired timeout is still ready.

**No call can end sooner.** A client without an answer cannot tell an offer that never arrived from one that a taker got. A timeout clause that won would be wrong in the second case.

**Still open** for code that was direct-linked before `lockstep.async` loaded, and so bypasses the wrapped Vars. core.async shows a port neither the other clauses nor a way to reactivate them. Keeping the lock instead would block core.async's only timer thread for the whole outage.

**Tests.** `BlockedPutsTest.putWithoutATakerLosesAfterAnOutage` failed without the fix. It replaces a test that depended on timers. `putOfDoAltsWithoutATakerLosesAfterAnOutage` failed until `do-alts` was wrapped. `directLinkedPutWithoutATakerLosesAfterAnOutage` is expected to fail.

**Cost.** None without an outage.

**Review.** A model that wrote none of the code proposed to wrap the Var `do-alts`.
