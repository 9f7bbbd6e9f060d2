# An interrupted take in direct-linked code swallowed a later value

It was a documented limit.
It affected code that was direct-linked before `lockstep.async` loaded.

**Cause.** Such code calls core.async's own functions, which do not tell a port that their caller has left.

**Fix.** The port recognizes the promise in the callback. For `<!!` it then waits itself. For `alts!!` it replaces the promise's latch with one that withdraws the clauses on an interrupt.

An `alts!` that a later local port makes throw still stays pending. No code of ours runs between that port and the caller, and the handler gives no access to the other clauses.
Redefining the class of `do-alts` would need an agent in processes that otherwise need none. `DirectLinkingTest` shows this case as expected to fail.

**Test.** `DirectLinkingTest.interruptedTakesConsumeNothing`. Seen to fail without the fix.

**Cost.** Reflection on the callback of each `take!` and direct-linked take.
