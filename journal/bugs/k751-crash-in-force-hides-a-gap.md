# A crash during `force` hid a gap from its subscriptions

**Found by** a model, as the author of the fix for K618. Reproduced with real processes.

**Symptom.** The server died while `force` dropped a lost block. After the repeated command, a subscription got 293 of 300 values, and did not lag.

**Cause.** The fillers replaced the damaged block before the snapshot with the lagged subscription was durable. The repeated command found no damage.

**Fix.** The fillers are written after that snapshot. An unchosen file takes them from memory, so its replica's files stay unchanged.

**Test.** `DamagedTopicTest.forceReportsTheGapAfterACrashBeforeItsSnapshot` failed without the fix.

**Cost.** After a crash between the snapshot and the fillers, `status` reports the blocks as lost, and the operator runs `drop-lost-blocks`.
