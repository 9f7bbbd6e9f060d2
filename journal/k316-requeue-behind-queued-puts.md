# A requeue times out behind the queued puts of its thread (open)

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** A transaction that acknowledges a keyword in a called function and puts it again fails with no effect at its timeout. Its thread has over 7,168 or 8 MiB of pending puts on the full channel.

**Cause.** The first submission has no delivery, so it [follows those puts](k200-held-value-reorders-puts.md), which wait for room.

**Not fixed.** Passing blocked puts whenever the client holds a value would reorder transactions that acknowledge nothing. A fix needs a first run that reports acknowledgements and cannot commit.

**Test.** `BlockedPutsTest.requeuePassesTheQueuedPutsOfItsThread` is expected to fail.
