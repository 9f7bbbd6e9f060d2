# A lost shard blocks names that only earlier calls of a function used (open)

**Found by** a model that wrote none of the code, testing recorded histories and outages.

**Cause.** A leader predicts the names that two calls of a function have discovered. If each call looks up another depot, its attempts claim the channels and keys of other depots.
Those are [stuck](k13-lost-coordinator.md) if the coordinator is lost, since their shards cannot know that the call left them unused.

**Not fixed, and not attempted.** Any name that is claimed before the run can be unused, so a stricter rule for learning only makes this rarer.
Without learning, a put in a helper on a busy key [ran at 460 to 710 a second](sequencing.md) under the earlier protocol, against 32,500.

**Test.** `UnrelatedOutageTest.channelOfEarlierCallsStaysUsable` is expected to fail.
