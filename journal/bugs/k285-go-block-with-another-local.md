# A `go` block inside `for` failed its handler

**Replaced.** A handler that returns a channel now [fails its attempt](../delivery-identity.md#handlers-results).

Found by a model that wrote none of the code, testing the fixes of the clients.

**Cause.** The fix of K234 took the first captured local named `c#` for the block's channel. A block captures every local in scope, and `for` has one too.

**Fix.** The gensym number selects the macro's own local, and its type is checked.

**Test.** `attempt_test.clj`: `locals-of-a-go-block-do-not-hide-its-channel`. Seen to fail without the fix.

**Cost.** None.
