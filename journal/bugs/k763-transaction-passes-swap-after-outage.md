# A transaction can miss its thread's `swap-async!` as an outage ends

Open. Found by a model that read the code, and shown by another, as tester: 3 of 6,078 transactions missed the swap when the servers were paused four times for 4 s.

**Cause.** A transaction [passes its thread's stuck calls](../order-of-a-threads-calls.md), so that the thread can use the other shards. If the lost shard returns meanwhile, the transaction can discover the atom there before the call arrives.
A transaction that is predicted to use the atom always waits.

**Possible fix.** List the keys of the passed calls in the request, and let the coordinator refuse a run that uses one. That needs new records.

**Test.** `UnfinishedCallsTest.transactionDoesNotPassAStuckCallWithoutTellingItsShard` is expected to fail.
