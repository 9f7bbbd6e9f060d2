# A write to an array in a Var was not refused if the function undid it

**Found** in an earlier review, and left as a documented difference.

**Symptom.** Concurrent calls could read the temporary content.

**Cause.** The only check compared the data with a snapshot when the call ended.

**Fix.** `SharedDataGuards` refuses the write before it happens: array stores, `aset` in all its forms, `arraycopy`, `fill`, and the mutating methods of Java collections.
A lock per bundle was rejected, because one slow call would then block every event loop that uses a constant table.

For a write to a view, an iterator or a map entry, `SharedData` follows the JDK's fields to the collection behind it. Recording each view at its creation was rejected, because
every loop over a constant would pay. Methods that often change nothing, such as `sort` and `putIfAbsent`, are refused only if they would. Methods that fill an array argument,
and lookups in an access-ordered map, are checked too.

**Tests.** `a-change-to-shared-data-is-refused-even-if-it-is-undone` and `JavaConstantsTest.changeOfASharedArrayIsRefusedEvenIfItIsUndone` failed without the fix.
So did the tests `changeThrough*` and `changeByAJdkMethod*` there.

**Cost.** One thread-local read per such write in the sandbox.
