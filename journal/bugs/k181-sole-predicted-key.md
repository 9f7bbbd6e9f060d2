# A `dosync` whose only predicted key was unused still waited for a lost shard

**Found by** a model that wrote none of the code, testing the latest fixes.

**Cause.** The client reroutes a transaction with one key only if its handler says that the key is a prediction. `InterruptibleRequest` wraps that handler, and did not forward the question.

**Fix.** It forwards it.

**Test.** `InterruptibleRequestTest` fails without the fix. It covers the wrapper only, not the public API.

**Cost.** None.
