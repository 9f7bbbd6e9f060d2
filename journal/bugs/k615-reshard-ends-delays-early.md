# A restore with fewer shards ended delays early

**Found by** a model, as tester, with real processes.

**Symptom.** A value with a delay of 50 s arrived 11 s after its put, right after `init --restore --shards 1`.

**Cause.** `ChannelImporter` took a shard's last clock reading for its time, but an arrival can be logged much later. That arrival then lay after the new shard's clock.
A leader starts its clock at the last arrival, which advanced the delays of every other merged shard.

**Fix.** The importer and the leader take a shard's time from one method, `ArrivalTimes.getLatestMillis`. No imported arrival starts after the new clock, which also covers the states that release 0.4.0 has merged.

**Test.** Both cases of `ResharderTest.arrivalAfterTheLastClockReadingEndsNoDelayOfAnotherShard` failed without the fix.

**Cost.** None.
