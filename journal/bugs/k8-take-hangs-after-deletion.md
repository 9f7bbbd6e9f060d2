# A take hung after its channel was deleted

The simulator had shown that the client's count of demand could drift. Three models that wrote none of the code found the causes, testing channels,
checking histories and reviewing tests: a take waited for good beside a value in the recreated channel.

The shard remembered a deletion, to repeat it after an attach, only for sessions with demand. A delivery that was lost in a failover had used that
demand, and was deleted with the channel, so nothing was repeated. And new demand erased the memory, although the client might not have had the notice.

From format 3, the shard also remembers the deletion for sessions with numbered deliveries, and only `CancelDemand` erases it. That request
resets both counts to 0. Renewing all demand at each attach would also work, but an `offer!` during the renewal would find no taker.

Both tests of `ChannelDeletionNoticeTest` failed without the fix. It costs one request for each client that holds a value of a channel when that is deleted.
