# The test of planted bugs ran out of heap

**Found by** CI.

**Symptom.** `PlantedBugsTest` failed once with "seed 448 failed: Java heap space", in the control run without the bug.
Earlier runs of the same code had passed.

**Cause.** Seed 448 writes values of up to 256 KiB. A heap dump showed 500 MB in use, spread over the watch histories of the
replicas, the simulated disks, their images and the backups, with no leak. The seed fails with a heap of 600 MB. Four seeds
ran at once in 1 GB, of which the old generation is two thirds. The simulator also reported the `OutOfMemoryError` as a
failed seed, so a planted bug could count as found when no check had found it.

**Fix.** Each simulator gets 1 GB for each thread and one more, and exits on an `OutOfMemoryError`, which fails the test.
Seeds, workloads and checks are unchanged.

**Test.** `PlantedBugsTest.simulatorFindsEachBug`.
