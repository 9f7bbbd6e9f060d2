# A session's expiry dropped a transducer's inputs

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing clients. Two puts through `(partition-all 3)` returned. The third waited for room
until the paused producer's session expired, and no value arrived.

**Cause.** The shard dropped a parked `PutAccumulated` with its session.

**Fix.** The end of a session admits its parked accumulated outputs, as a client's close does. Other parked puts are dropped as before,
and so is an output of which a part is missing. Entries of formats 1 and 2 keep the old rule.

**Cost.** Those outputs can overfill the buffer, and pass other clients' waiting puts.

**Tests.** `AccumulatedPutTest` and `ExpiredProducerTest.expiryAdmitsAnOutputThatWaitsForRoom`. Both failed without the fix.

**Still open.** An output that the client sent but the shard never logged is lost with the session:
`ExpiredProducerTest.expiryKeepsAnOutputThatTheShardHasNotReceived`. The shard has forgotten the session's results by then,
so the client cannot tell this case from a lost reply, and a second put could duplicate the values. The put throws `outcome-unknown`.
