# A lost shard blocks names that only earlier calls of a function used (partly fixed)

**Found by** a model that wrote none of the code, testing recorded histories and outages.

**Cause.** A leader predicts the names that two calls of a function have discovered. If each call looked up another depot, the client's default shard learned all depots,
and calls claimed the channels and keys of other depots. Those are [stuck](k13-lost-coordinator.md) if the coordinator is lost, since their shards cannot know that the call left them unused.

**Fix.** A call without a predicted key first runs at its origin without learned names. If that run has read no key, its misses are not learned, since each call can repeat it on any shard.
Unless a key is busy, learned names do not choose the coordinator, and are not forwarded to it.

**Failed attempt.** Claiming a learned name only after a call had completed with it on this shard. A burst begins before any completion, and `HotKeyTest` counted 102 runs instead of 53.

**Test.** `UnrelatedOutageTest.callsOnOneShardEachClaimNothingOnAnother` failed without the fix.

**Cost.** One more run at the origin for a call that finds all its keys by name. Not measured.

**Still open.** A coordinator claims the remote names that its own earlier calls of the function used. Any name that is claimed before the run can be unused.
Without that learning, a put in a helper on a busy key [ran at 460 to 710 a second](../sequencing.md) under the earlier protocol, against 32,500.
`UnrelatedOutageTest.channelOfEarlierCallsStaysUsable` is expected to fail.
