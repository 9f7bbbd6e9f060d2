# A close behind queued puts blocked unbuffered takes

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** After 7,500 `put!`s and a `close!` on an unbuffered channel, `<!!` got neither a value nor nil.

**Cause.** The reservation that delays the end of the channel counted as used room, which cancelled the demand of one take. So did the reservation for final transducer outputs.

**Fix.** Both still delay the end, and use no room.

**Test.** `PutAdmissionTest.unfinishedCloseUsesNoRoom` failed without the fix.

**Cost.** One counter for each channel, rebuilt from the snapshot.
