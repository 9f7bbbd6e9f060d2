# A closing client put part of a transducer's outputs

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

A model that wrote none of the code suspected this from reading `SessionTable.closeSession`. Another, testing history, showed it: a put
"failed with no effect", and takers got outputs 3 to 5 of 0 to 5.

Outputs of one input that exceed 4 MiB are split over several requests, of which only the first waits for room. Cancelling the first, by an abandon
or the end of the session, admitted the others. And if another session's put had parked between the parts, the first could be admitted and the rest cancelled.

From format 3, a parked put and its parked continuations are admitted or cancelled together. `PutContinuationTest` failed without the fix.
The cost is a scan of the parked writes, only while a channel has a parked continuation.

## Another put between the parts

If the channel had room, the first part entered at once. Another put could then precede the next part, and a close refused it.

Each part is now a `PutPart`. The first waits for room and reserves it. The shard stages the values and answers, so the session's limit on parked bytes does not bound a step.
The last part appends them all. A frozen client loses the reservation as a taker would, and stalls nothing. Its put still succeeds unless the channel has been closed.

| Rejected | Why |
|---|---|
| Park other writes until the last part | It would not stop a transaction that has reserved its room |
| One larger request | Any limit loses the inputs that a stateful transducer holds |

`PutPartTest` replaces the test that was expected to fail. `outputs-of-a-step-stay-adjacent-beyond-the-request-window` in `order_test.clj` covers the client.
The cost is that each replica holds the whole step before a taker gets any of it. Steps up to 4 MiB are unchanged.

## A shortage between the parts

No taker can free staged values, so a step that filled the heap would keep the shard's writes refused for good. If a shortage refuses a later part,
the staged values therefore enter the channel, and another put could follow them. The flush now makes the reservation exclusive, so writes that need room wait for the last part.
The timeout of 3 s for that part does not run while the shortage lasts and the channel has values. `PutPartTest.partsStayAdjacentAcrossAShortage` failed without the fix.
The cost is that the channel counts as full meanwhile, also for a transaction that would shrink the state.

## Open

| A put still lands among the flushed outputs if | Why it does not wait |
|---|---|
| The channel is drained, and no part is accepted for 3 s | A worker may have to put there before it acknowledges the tasks that cause the shortage |
| It has its room or needs none: a second such step, a requeue, a due value, a dropping or sliding buffer | It would have to complete into a second queue that no taker can free. That was not built |

`PutPartTest.partsStayAdjacentAcrossAShortageInASlidingBuffer` is expected to fail.
