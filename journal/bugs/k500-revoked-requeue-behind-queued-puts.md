# A requeue after `nack!` timed out behind the queued puts of its thread (partly fixed)

**Replaced.** [One queue per channel](../channel-queue.md) now orders the operations of all a client's threads.

**Found by** a model, as a hypothesis, and then reproduced on real processes.

**Symptom.** A thread had 7,500 pending puts on a full channel. Its transaction acknowledged and put a value that it had already passed to `nack!`.
That threw `:lockstep/unavailable` at its timeout, instead of `:lockstep/delivery-revoked` at once.

**Cause.** A transaction [ran before blocked puts](k316-requeue-behind-queued-puts.md) only if its client held a value of the channel. Otherwise it waited in the client, so no run reported the acknowledgement.

**Fix.** Every `dosync` behind blocked puts is sent with the channel marked as full. A run that only puts is refused, and sent again after them.

**Test.** `BlockedPutsTest.requeueAfterNackIsRefusedBehindQueuedPuts` failed without the fix.

**Cost.** One more run and one refusal for a transaction that puts behind blocked puts. Not measured.

**Still open.** A body that puts first, and then acknowledges in a called function, still times out. By the code, a revoked delivery gives the put no room, and the server discards
the exception of a run that guessed the result of a put. No fix was tried. `BlockedPutsTest.requeueThatPutsFirstIsRefusedAfterNack` is expected to fail.
