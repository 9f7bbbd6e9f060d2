# Puts fill the windows of all subscriptions beyond their pool (open)

Found by a model that tested K640. A put enters the window of each subscription that has a taker, as a rule of the log, and delivered values cannot be rewound.
With 4 topics of 64 subscriptions, two transactions of 15 MB took the state from 2 to 784 MiB, and three servers unloaded replicas. Each shard kept its majority, and no server exited.
A single server counted 1,733 MiB, and loaded only 14 of its 16 shards after a restart.

The windows share each value until a replica loads a checkpoint, so the count is far above the real heap at first.

A fix needs a replicated limit that the leader sets for puts, or values that are counted and stored once per partition. A limit per partition has no cap per node,
and sending each large value through a refill would log it again for each subscription.

`WindowPoolTest.putsFillNoWindowsBeyondThePool` is an expected failure.
