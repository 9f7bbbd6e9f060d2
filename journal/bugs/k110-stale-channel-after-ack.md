# A channel answered from before an acknowledgement that had returned

Found by a model that wrote none of the code, testing history. With 40 ms of delay between two servers, after a `dosync` with `ack!`, `get-stats` said `:held 1` and `poll!` missed
the ordering key's next value, in 24 of 60 calls.

A transaction returns before another shard has applied its acknowledgement. Reads of refs wait for such a grant; polls and statistics did not.

Withholding the result, as for puts, would add a commit to every task. So statistics wait for the channel's deliveries that are granted when they arrive, and so does a poll or a peek whose
answer an acknowledgement could change.

`ChannelTransactionTest.pollAndStatisticsSeeAnAcknowledgementThatHasReturned` failed without the fix. Those requests can take as much longer as one transaction takes.

## With a lost coordinator

The first fix did not wait for an unreachable shard, to keep queues monitorable, and so still answered from stale state. Statistics now wait, like a read of a stuck key.

A poll that waited would miss later values, and would stall every `alts!` on the channel for 2 s. So it is refused as unavailable, and only if it finds nothing while the
ordering key of a stuck delivery blocks a value. A poll that finds a value of another key returns it, as a take does.

The first fix also missed a successor whose put was still parked: the poll admitted it, found it blocked, and returned nil.

`statisticsAreNotStaleWhileTheCoordinatorIsUnreachable`, `pollIsRefusedOnlyIfALostAcknowledgementMayUnblockItsValue` and `pollSeesAnAcknowledgementThatUnblocksAParkedPut`
failed without this. They replace a test that required the stale answer. The cost is that `get-stats` of a busy channel times out while a shard of its workers' transactions is lost.
