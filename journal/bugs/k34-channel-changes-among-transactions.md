# Closing and deleting a channel were not ordered among transactions

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** Transactions incremented a counter and put its value. After a `close!`, the put of 137 was false and those of 140 to 156 were true. After a
`delete!` and a new `chan`, the channel had 308 and lacked 312 to 320, whose puts were true.

**Cause.** A claim reads whether its channel exists and is open when it is granted, and executes later. Nothing kept the channel from changing in between, so
a later claim could see the change and still execute first. Creation and expiry had the same flaw.

**Fix.** A claim is now a shared lock on that state (`ChannelChanges`). A creation, close, deletion or expiry is deferred until the claims on the channel have ended.
The same session's later writes to the channel are deferred behind it. New claims are refused meanwhile, and their transactions park. Queueing them
would deadlock: a claim on the channel can wait for a key that a queued attempt holds on another shard. The log format is unchanged.

**Tests.** `ChannelChangeTest`; all six tests fail without the fix. `ChannelTransactionTest.closeWaitsForReservationAndCommittedPutArrives` no longer
abandons its close, since a waiting close now has had no effect and can be abandoned; `abandonedCloseHasNoEffect` covers that.

**Cost.** Transactions that meet such a change can wait up to 250 ms for their next probe. `delete!`, creation and expiry wait for a lost coordinator that has a
claim on the channel, as `close!` already did.
