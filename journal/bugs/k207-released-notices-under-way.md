# A dropping buffer dropped the value of a waiting `alts!`

**Found by** a model that wrote none of the code, testing recorded histories and reading the code.

**Cause.** A buffer keeps one more value for each notice. A client with one unused notice released all of them, also those under way to its other takes.

**Fix.** `ReduceNotices` releases only the unused count.

**Test.** `ChannelNoticeTest.unusedNoticeLeavesTheValueOfAnotherTakeInADroppingBuffer` failed with `ReleaseNotices`, which the client used to send. It covers the shard's side only.

**Cost.** None.
