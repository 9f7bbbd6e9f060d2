# After an accepted rollback, a taker swallowed new tasks

**Found by** a model that wrote none of the code, testing the fixes of storage and recovery.

**Symptom.** A client that had only received deliveries or watch events in the lost interval dropped as many new ones as duplicates.

**Cause.** Only replies carried receipts, so the shard took that client's session for intact, although its delivery numbers and watch versions had gone back.

**Fix.** A `Committed` message with a receipt precedes a session's deliveries and events of each log entry, unless a reply has covered it. Such a client now also exposes a rollback.

**Test.** `LostWritesTest.watcherThatSawLostCommitsGetsTheNewOnes` fails without the fix.

**Cost.** About 15 bytes per session and log entry with deliveries or events.
