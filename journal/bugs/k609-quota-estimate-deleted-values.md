# The estimate of a quota deleted values

**Found by** a model, as a tester of real processes.

**Symptom.** Traffic through an empty channel deleted half of a topic at 78% of its quota. With shard 0 down, topics lost every new value at 1%.

**Cause.** Deletion used the estimate for refusing writes, which adds all growth and keeps the last sums of shard 0 without an age.

**Fix.** The estimate only makes the leaders exchange their measurements, directly and with a maximum age. They delete the oldest excess over 7/8, as for the disk budget. See [the design](../early-deletion.md).

**Cost.** A shard without a leader [counts as empty](k741-lost-shard-stops-eviction.md). A measurement of channels is still up to 20 µs old for each channel of the shard.

**Test.** The three cases of `QuotaEvictionTest` failed without the fix.
