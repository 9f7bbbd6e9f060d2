# K666: idle sessions blocked every update of a large object

**Found by** a model, as a tester of leads.

**Symptom.** With 300 idle clients on 512 shards and heaps of 1 GiB, each update of a 200 KB atom timed out, while `status` was healthy.

**Cause.** Each session counted 1 KiB in the pool of results. A call on a large object waits while that pool is full, for a release that an idle client cannot send.

**Fix.** Sessions have their own pool, which only new sessions wait for. Its limit is the one that they had: 8% of the heap.

**Cost.** Sessions and results together can take 16% of the heap instead of 8%. Both are part of the state.

**Test.** `IdleSessionsTest.idleSessionsDelayNoUpdateOfALargeObject`, which failed without the fix.
