# `String.join` iterated its argument twice on a server

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** With an `Iterable` that allows one iteration, `""` committed instead of `"a,b"`.

**Cause.** The guard that bounds the result's length consumed the `Iterable` before the call.

**Fix.** `StringGuards.joinElements` replaces the call, and checks as it joins. No other guard takes an `Iterable`.

**Test.** `string-join-iterates-once` failed without the fix. **Cost:** none.
