# After overlapping puts, inputs entered a recreated channel

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing the fixes of the clients.

**Cause.** The fix of K155 adopts the channel's id only from the latest put, and only a put without outputs returned it.

**Fix.** Every accepted put that carries no id returns it.

**Test.** `transducer_test.clj`: `input-of-overlapping-puts-is-deleted-with-its-channel`. Seen to fail without the fix.

**Cost.** None.
