# Delayed values with keys doubled when they became due

Found by a model that tested limits. A delayed put entered the table of ordering keys only when it was due, which added 88 bytes and a copy of its key.
Nothing can refuse that, so a state at 93% of its limit doubled, and the servers unloaded the shard.

`OrderingKeyTable` now counts a delayed put's key from the put on, and `GrowthCheck` uses the same price at the critical level. It is only a measurement, so it needs no version.
Delayed values that share a key count about 50 bytes and one key more than they will need.

`DuePutTest.putsWithOrderingKeysTakeNoMoreHeapWhenTheyBecomeDue` failed without the fix.
