# `force` dropped blocks that another survivor had

**Found by** a model, as tester, with real processes.

**Symptom.** Two of five replicas survived, each with one wrong byte in another block. `force` deleted 3,346 of 4,000 values, and did not say so.

**Cause.** The command chose a copy by its log alone, and the server checked only that copy.

**Fix.** The plan verifies the chosen copy, and asks the other copies of its history, quarantines included, for each damaged range (`BlockSalvage`). It prints what remains.
The command writes those blocks to the chosen copy before it forces any shard. The new requests go only to servers that support version 5, so this works before `finalize`.
The files of a chosen quarantine are now linked instead of copied, so they cannot fill the disk (part of K645).

**Test.** `DamagedTopicTest.forceLosesOnlyTheBlocksThatNoCopyHas` and `forceFromAQuarantineCopiesNoFile` failed without the fix.

**Cost.** The plan reads the topic files of each chosen copy once more, and loads a chosen quarantine's state up to three times. Copies of another history supply no block, because their segment ids can mean other values.
