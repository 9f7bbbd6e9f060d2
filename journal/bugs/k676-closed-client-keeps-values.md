# A closed client kept its values for 2 s

Found by a model, as tester. With more than 7,168 waiting puts, or one transaction that waited for room, `close` ran into its timeout.
The client's values returned only then, and the waiting writes had unknown outcomes.

**Cause.** A session abandoned nothing while writes waited for credit, and never a transaction.

**Fix.** The barrier of [the other bug in `close`](k624-close-cancels-submitted-writes.md) also fails the puts that wait in the client.
No message tells whether a transaction waits for room, except the answer to an abandon. So a transaction that is unanswered after 200 ms is abandoned:
`ChannelFull` ends it, and after `NotApplied` it is submitted again. That is repeated once, after 800 ms.

**Cost.** During a close, a slow transaction can be restarted twice.

**Test.** `blockedPutsFailWithoutEffectAndTheSessionEnds` and the two cases of unanswered transactions in `ClientClosingTest` failed before.
