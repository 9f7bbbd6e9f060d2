# A dropping buffer dropped values although takers waited

A model, as tester, showed two cases with no fault. The second was a documented limit.

## More than 256 take clauses

Of 1,000 puts, over half were dropped while 1,000 go blocks waited in `alts!`. A client sends at most 256 waits for a channel, and the shard counted only those.

From version 5 the client also sends the count of its other clauses, at most once per cycle of its loop (`SetQueuedClauses`). The count ends with the taker's epoch.
A request for each clause would have needed no version, but would use up the credit that puts need, and only move the limit to 3,584.

`QueuedClausesTest` and `SelectionTest.shardLearnsTheCountOfClausesThatHaveNoRequest` cover it.

## A transaction's put after `consume`

The put went through another shard, ahead of the consumer's demand. A transaction now follows the first demand of a window, as it follows a take.
It does not follow later sizes, which depend on the handlers: a sole handler changes its size for each value.

`ChannelOperationOrderTest.putOfATransactionFollowsTheFirstDemandOfAConsumerAndNoLaterOne` failed before.

## Cost

One more request per cycle while over 256 clauses wait on a channel. A transaction that puts on a channel right after `consume` waits for one round trip.
