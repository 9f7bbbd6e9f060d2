# Handles of two clusters were equal

Found by a model that wrote none of the code, testing clients. A process had a channel "orders" in each of two clusters.
`mult` put on only one of them, `alt!` ran one channel's branch with the other's value, and `merge` ended when either closed.

**Cause.** Handles compared only their names. By the code, `consume` also refused a dead-letter channel of the same name in another cluster.

**Fix.** The handles of channels, atoms and refs also compare their clients' cluster ids. Handles inside shipped code have no client, and compare names.

**Test.** `transaction_test.clj`: `handles-are-equal-only-within-a-cluster`. Seen to fail without the fix.

**Cost.** Two reads of a field when names are equal.
