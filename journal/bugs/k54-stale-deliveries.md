# A client kept deliveries that its shard had ended

Found by a model that wrote none of the code, testing channels and recorded histories.
Later acknowledgements of equal values were refused, and deliveries of deleted channels filled the memory budget for good.

**Cause.** Nothing removed a delivery after a late reply, a refused transaction or a deletion.

**Fix.** A late reply ends the claim, whether or not anyone resolves it. A refused transaction reports which deliveries were revoked. `delete!` drops the client's own deliveries, and
`DeletionDetector` asks the shards when their memory has doubled or is full. An `ack!` after a deletion throws `delivery-revoked`, and no longer `not-found`.

**Test.** `resolved-acknowledgement-ends-its-delivery`, `delivery-of-a-deleted-channel-refuses-at-most-one-acknowledgement` and `JavaChannelTest.forgetsTheDeliveriesOfAChannelThatAnotherClientDeleted`. Seen to fail without the fix.

**Cost.** One request for each channel with held values at each doubling, and each second while the budget is full.
