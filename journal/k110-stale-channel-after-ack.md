# A channel answered from before an acknowledgement that had returned

Found by a model that wrote none of the code, testing history. With 40 ms of delay between two servers, after a `dosync` with `ack!`, `get-stats` said `:held 1` and `poll!` missed
the ordering key's next value, in 24 of 60 calls.

A transaction returns before another shard has applied its acknowledgement. Reads of refs wait for such a grant; polls and statistics did not.

Withholding the result, as for puts, would add a commit to every task. So statistics wait for the channel's deliveries that are granted when they arrive, and so does a poll or a peek whose
answer an acknowledgement could change. They do not wait for an unreachable shard, or its loss would stop the monitoring of every busy queue.

`ChannelTransactionTest.pollAndStatisticsSeeAnAcknowledgementThatHasReturned` failed without the fix. Those requests can take as much longer as one transaction takes.
