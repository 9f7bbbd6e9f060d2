# An unrelated outage failed healthy transactions

**Found by** a model that wrote none of the code, testing recorded histories and outages.

**Cause.** A fail-fast transaction was refused whenever it parked during any outage, for example behind an `offer!` that waited for claims.

**Fix.** It is refused only if one of its shards is unreachable, or reports that one of its names is stuck (`ProbeStuck`).

**Test.** `UnrelatedOutageTest.failFastTransactionWaitsForAnOfferOnAHealthyShard` failed without the fix.

**Cost.** The refusal for a stuck name of another shard takes one more round trip, or up to 250 ms if the transaction has parked before.
