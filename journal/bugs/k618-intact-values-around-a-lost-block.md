# Dropping a lost block deleted the intact values around it

**Found by** a model, reading the project's journal. Reproduced with real servers: three lost blocks with 21 values cost 294 of 300.

**Cause.** A partition could only be trimmed, and only a block's header located the next block.

**Fix.** See [fillers](../lost-block-fillers.md). It needs version 5; before that, the plan prints both counts.

**Test.** `DamagedTopicTest.dropLosesOnlyTheBlocksThatNoCopyHas` failed without the fix. `BlockDropTest` covers seeks and rewinds at a gap, and version 4.

**Cost.** `drop-lost-blocks` reads all topic files of the shard. A lagged subscription's `seek!` can repeat values that it had acknowledged, since they are no longer deleted. Counts of buffered values include a gap.
