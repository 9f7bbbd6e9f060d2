# A local `offer!` missed a waiting `alts!`

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

Found by a model that wrote none of the code, testing the fixes of channels. While a poll was over 100 ms late, [the call's local clauses were suspended](k6-late-alts-clause.md), so an `offer!` on
one of their channels returned nil.

Whether that offer succeeds depends on the poll's answer, so it has to wait. Only core.async's timer thread, and a thread that is starting the clause, now suspend it. The former only closes
channels, which a restarted clause still sees.

`local-clause-wins-after-an-empty-poll` in `lockstep.async.order-test` failed without the fix. In a fault, an operation on a local channel can wait up to 2 s for such a call.
