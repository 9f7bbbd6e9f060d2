# A session's expiry drops a transducer's inputs

Found by a model that wrote none of the code, testing clients. Open.

Two puts through `(partition-all 3)` returned. The third waited for room until the paused producer's session expired, and no value arrived.

**Cause.** The shard drops a parked `PutAccumulated` with its session. A fix that admits it, as a client's close does, was not finished.
