# A dead letter that moved to another cluster changed its handles

Found by a model that wrote none of the code, testing clients. A task held a ref of one cluster, and `:dead-letter` was a channel of another.
A replay of the dead letter changed that cluster's ref of the same name. A sorted set of both refs also had only one element. 0.2.0 has both bugs.

**Cause.** The move copied the stored bytes, in which a handle is only a name. `RefHandle.compareTo` ignored the cluster.

**Fix.** Before a move to another cluster, the worker decodes the value and checks its handles as a put does. A refused value stays delayed in its channel,
`:on-error` is told, and other moves continue. An exception with a handle in its data is replaced by a summary. Refs are ordered by name, then by cluster id.

**Cost.** Such a move decodes and encodes the value once more. A value that the worker cannot decode no longer moves to another cluster, because it may hold a handle.

**Tests.** `attempt_test.clj`: `dead-letter-takes-no-handle-to-another-cluster`. `transaction_test.clj`: `refs-compare-as-equal-only-within-a-cluster`. Both failed without the fix.
