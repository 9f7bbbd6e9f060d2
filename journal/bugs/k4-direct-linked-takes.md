# An interrupted take in direct-linked code swallowed a later value

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

It was a documented limit.
It affected code that was direct-linked before `lockstep.async` loaded.

**Cause.** Such code calls core.async's own functions, which do not tell a port that their caller has left.

**Fix.** The port recognizes the promise in the callback. For `<!!` it then waits itself. For `alts!!` it replaces the promise's latch with one that withdraws the clauses on an interrupt.

An `alts!` that a later local port made throw stayed pending. We first thought that no code of ours could notice, but a model that wrote none of the code showed how.
A direct-linked clause now parks only once its caller waits. For `alts!!` that is the start of the latch's `await`. For a go block, markers in its state show whether the state machine has left the call, and whether with an exception.

The test that such a clause still gets a value found a bug of the first fix: a promise accepts a value only while its atom holds its latch, so a direct-linked `alts!!` that had to wait never returned. The atom now gets the new latch too.

**Test.** `DirectLinkingTest`: `interruptedTakesConsumeNothing`, `altsThatALocalPortMakesThrowConsumesNothing` and `waitingAltsTakesALaterValue`. Seen to fail without the fixes.

**Cost.** Reflection on the callback of each `take!` and direct-linked take. A direct-linked `alts!` in a go block parks 0.2 ms later.
