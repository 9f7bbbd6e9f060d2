# A write to an array in a Var was not refused if the function undid it

**Found** in an earlier review, and left as a documented difference.

**Symptom.** Concurrent calls could read the temporary content.

**Cause.** The only check compared the data with a snapshot when the call ended.

**Fix.** `SharedDataGuards` refuses the write before it happens: array stores, `aset` in all its forms, `arraycopy`, `fill`, and the mutating methods of Java collections.
A lock per bundle was rejected, because one slow call would then block every event loop that uses a constant table.

**Still open.** A write through a view, an iterator or another JDK method is found only by the snapshot, so a function that also undoes it that way is not refused.

**Tests.** `a-change-to-shared-data-is-refused-even-if-it-is-undone` and `JavaConstantsTest.changeOfASharedArrayIsRefusedEvenIfItIsUndone` failed without the fix.
`JavaConstantsTest.changeThroughAViewIsRefusedEvenIfItIsUndone` is expected to fail.

**Cost.** One thread-local read per such write in the sandbox.
