# The check accepted a disk quota that an empty server fills

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** With `disk-quota=700MiB`, a cluster without objects refused a new atom once its WAL had grown.

**Cause.** The check counted two WAL segments. Compaction keeps two, and a node needs room for two more.

**Fix.** The check requires more than `disk-reserve` and four segments, 768 MiB by default. A start still only warns.

**Test.** `CommandLineTest.checkRefusesLimitsThatContradictEachOther`, whose new case failed without the fix.
