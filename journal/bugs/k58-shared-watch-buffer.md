# A dead watcher's events displaced those of other watches

**Found by** a model that wrote none of the code, testing replay.

**Symptom.** A watch that was 3 events behind skipped them, while a killed process's watch of a busy counter kept the shard's buffer full.

**Cause.** The replicated buffer was one FIFO queue per shard. The leader kept an evicted event only for a session that it knew to be disconnected.

**Fix.** From format 3, an eviction takes only from objects with more than an equal share, which also holds across a change
of leader. That alone fails if the dead watcher's events are spread over very many objects, so the leader also keeps each evicted
event that it sent and that was not confirmed. Letting the leader release events before the buffer is full was rejected:
one batch of large values can overflow it first. What remains is a shard with so many watched objects that an equal share is
smaller than a client's lag, together with a change of leader. `docs/state-machine.md` states that bound.

**Test.** `WatchTest.eventsOfADeadWatcherDoNotEvictThoseOfAQuietObject` and `leaderKeepsEvictedEventsThatWereSentAndNotConfirmed`.
Both failed without the fix. **Cost:** a full buffer takes up to a sixteenth more memory, and is scanned once per 4,096 events or 2 MiB.
