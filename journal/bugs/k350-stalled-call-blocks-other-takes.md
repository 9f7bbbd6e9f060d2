# An `alts!` that waited for a lost shard stopped the takes of other calls

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

**Found by** a model that wrote none of the code, testing clients.

**Symptom.** Threads looped on `(alts!! [[jobs v] events])`, and the shard of the unbuffered `jobs` was lost. For 32 s, no other `alts!` of that client got a value of the healthy `events`.

**Cause.** An offer or a poll holds the lock of its call until the shard answers. One task serves all of a client's notices of a channel, and it waited for the lock of the oldest take. The fix of K318 had already cut that wait from 30 s to about 2 s.

**Fix.** The task prefers takes whose call has no offer or poll under way. If there is none, it waits for 10 ms at a time and chooses again. The end of a channel also goes to the other takes first.

**Rejected.** Returning the notice of such a take to the shard. The take would then not count as waiting, so after one slow poll an `offer!` would fail, or a dropping buffer would drop its value. The stalled call therefore keeps one notice for those 2 s, and no parked take of another client is woken for that one value.

**Tests.** `StalledCallTest.laterCallGetsTheValue` and `laterCallGetsTheEndOfTheChannel` failed without the fix.

**Cost.** A younger `alts!` take can pass one whose call is offering a value.
