# Put clauses with large values passed every memory limit

Found by a model that tested the exemptions from memory limits. A reservation has no size, and its put was never refused. A worker made room for 240 waiting clauses of 3.9 MB at once.
Release 0.4 stored them until two replicas of the shard were unloaded. Since K630 the leader also deferred them without a limit, and exited with an `OutOfMemoryError`.

A reserved put is now refused at the critical level, and if it would wait for an earlier reservation while the pool of requests is full. Clients of both releases already answer a refusal
with an ordinary put, which waits in a shortage. A wait in the leader, as for K770, could deadlock two clients whose clauses wait for each other on two channels.

The two cases with reservations in `DeferredRequestMemoryTest` failed without the fix. The cost is that such a clause loses its position.
