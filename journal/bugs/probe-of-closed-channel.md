# A parked transaction ran again without end

**Found by** the simulator: seed 3916 of 29348df never finished.

**Cause.** A transaction that puts on several channels waits for its turn on the first that has parked puts. That could be a closed channel, which
reports unlimited room. The probe succeeded at once, the run found the other channel still full, and the transaction probed again.

**Fix.** Only a channel without room can stand in for the full one.

**Test.** `ChannelTransactionTest.closedChannelWithParkedPutDoesNotEndTheWaitForAnotherChannel` fails without the fix.

**Cost.** None.
