# An undone take left a put without room or a taker

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

**Found by** a history checker, in a run that verified other fixes.

**Symptom.** Three puts on an unbuffered channel succeeded before their takes began. They had met the takes of a closing client.

**Cause.** A [withdrawn take](k50-withdrawn-takes-reorder.md) returned its value without a trace, although a put had completed because of it.

**Fix.** The shard undoes a delivery only if the channel has room for it. Otherwise the take returns the value, or it is redelivered with a higher delivery count.

**Test.** `PutAdmissionTest.takeThatHasMadeRoomForAPutCannotBeUndone` failed without the fix.

**Cost.** An interrupted take on a full channel more often returns its value.
