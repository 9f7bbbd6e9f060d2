# A snapshot during a burst of due puts replayed to another state

Found by a model that wrote none of the code, testing channels. After a restart, an acknowledged put was gone and a committed task
ran again. In a variant, every server exited during replay.

## Cause

`AdvanceClock` stops after 1,024 due puts. Another channel whose retry was due kept `hasDueValue` false until the next reading. The
snapshot omitted that flag, and the reader derived true from the clock. So the next reading delivered the retry on a running replica and
did nothing on a restored one.

The simulator compared snapshot bytes, in which an omitted field is invisible, and never had 1,024 puts due at once.

## Fix

Format 3 stores `hasDueValue`. The schedule follows from it. It also stores `wasDrained`, the only other channel field that can lag behind what
it was derived from. Making the flag derivable instead would have left the entries of format 2 unsafe in snapshots of format 3.

The limit is now a field of the logged command, so a leader may choose it, and three simulator seeds in four use 1, 2 or 3.
`SnapshotReplayChecker` applies each final log to a replica that never restarts and to one that keeps restarting from its own
snapshot, and compares the outputs of every command.

A snapshot of format 2 that was taken during such a burst lacks the flag, and no reader can recover it: it depends on which requests reached the channel
between two readings. It loads as it did before.

## Tests

`DuePutTest.snapshotBetweenTwoBatchesOfDuePutsReplaysToTheSameState` failed without the fix. So did seed 246 of the first 600, with "differs in its
outputs at command 455, AdvanceClock". The omission is now a planted bug.

## Cost

Two bytes for each channel in a snapshot, and two in each `AdvanceClock`.
