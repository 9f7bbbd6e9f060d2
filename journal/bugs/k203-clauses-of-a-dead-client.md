# Each `alts!` clause of a dead client stalled its channel for 50 ms

**Found by** a model that wrote none of the code, testing recorded histories. With 250 takes of a killed worker, a value took 12.8 s to reach a live one.

**Cause.** The expiry of a taker ended its notices and reservations, but left its parked requests for them. The next of those inherited the notice or the room, until the next expiry.
Meanwhile they also enlarged a sliding buffer.

**Fix.** The expiry first ends those requests. A client that is still alive polls or reserves again. The simulator's client accepts the new result of a wait.

**Tests.** The two `oneExpiryEnds` tests and `waitsOfAFailedTakerDoNotEnlargeASlidingBuffer` in `ChannelNoticeTest` failed without the fix.

**Cost.** An expiry scans the parked requests of the taker's channels.
