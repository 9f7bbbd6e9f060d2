# A stale undo let two live takers hold one value

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

**Found by** a model that wrote none of the code, testing recorded histories.

**Cause.** `UndoDeliveries` named only values. A client that came back after its taker had expired polled the value again, and its old undo then returned that new delivery.

**Fix.** The undo names each delivery's attempt too. The taker epoch would not do: an unsent request moves to the next session, whose epochs start again.

**Test.** `ChannelTest.staleUndoDoesNotReturnARedelivery` failed without the fix.

**Cost.** One more integer for each value in an undo.
