# `adopt` accepted a copy without a topic's file

**Found by** a model, as tester, with real processes.

**Symptom.** `adopt` and `status --wait-healthy-s` succeeded, which is the signal to delete the originals. The subscription then got 0 of 600 values.

**Cause.** `adopt` read the WAL and the snapshots, but not the segments that the snapshots list. A known damaged block was only a warning.

**Fix.** It verifies every listed block with `SegmentScanner`, and names the file. A cluster with a known damaged block is unhealthy.

**Test.** The three cases of `DamagedTopicTest.adoptRefusesACopyWithAnIncompleteFile` failed without the fix.

**Cost.** `adopt` reads all topic files. It also refuses a copy whose original has a damaged block.
