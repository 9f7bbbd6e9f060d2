# Puts that waited for an earlier reservation made one entry above the limit

Found by a model that tested the bounds of entries. The fix of K630 added a loop that resumes waiters, without the `closeFullEntry` of K637. One client was paused for 3 s with a
put clause, 24 clauses of 3.9 MB waited behind it, and the leader exited with an entry of 94 MB. No release had this bug.

`ChannelOperations.applyOperation` now closes a full entry itself, so no loop that resumes channel operations has to.

`SizeBoundTest.putsThatWaitedForAnEarlierReservationFillSeveralEntries` failed without the fix. The cost is one comparison per channel operation.
