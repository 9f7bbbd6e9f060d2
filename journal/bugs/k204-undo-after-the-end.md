# The last value of a closed channel returned after nil

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

**Found by** a model that wrote none of the code, testing recorded histories.

**Cause.** The shard undid the delivery to an interrupted take if no later value had been delivered, even if it had told another take that the channel had ended.

**Fix.** A reported end counts as a match, so the undo is refused and the interrupted take returns the value. Refusing every undo on an exhausted channel
was rejected: it would raise the delivery count of a prefetched last value that nothing had overtaken.

**Test.** `ChannelTest.undoesTheLastDeliveryUntilTheEndIsReported` failed without the fix, for a poll, a notice, and earlier and later demand.

**Cost.** None.
