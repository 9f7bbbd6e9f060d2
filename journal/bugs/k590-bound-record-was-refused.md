# A binding was refused if the root held its client in an object with identity

Found by a model that wrote none of the code, testing calls. A dynamic Var had a client of one cluster in its root, in a record, a delay, a closure
or a map with a regular expression. A transaction under a binding to another cluster's equivalent threw `function-rejected`. It works in 0.2.0.

**Cause.** A bundle encodes an object with identity once, and a reference to it reports no clients. The fix of k546 therefore counted the clients
of every root with such an object, also if nothing referred to it or it held no client.

**Fix.** A binding omits the clients of every root, and a reference reports those of its object. For a reference in the bundle, `BundleBuilder`
encodes the object again to list them. A payload keeps the clients of its first encoding, which has no references.

**Rejected.** Counting the root's clients if anything refers to one of its objects. A binding made with `assoc` shares the root's other objects, and would still be refused.

**Cost.** Building a bundle encodes such a shared object twice. A call that also reaches the root's client in another way is refused, as before.

**Test.** `transaction_test.clj`: `binding-replaces-the-client-of-a-root-with-identity`. It failed without the fix for each of its five kinds of root.

**Regression.** With thousands of referenced records that share one large object, encoding each again was quadratic: a first `dosync` took 9 to 12 s. After 1 MiB of such encoding,
a reference now counts as reaching all clients of its root. `references-into-a-dynamic-root-are-encoded-in-linear-space` failed without that.

**Second regression.** A reference reported the clients in its object, but not those of its handles, so a transaction wrote to a ref of the wrong cluster.
It now reports both. `reference-into-a-bound-root-reaches-the-cluster-of-its-handle` failed without that.

**Third regression.** The same held for a reference in the payload: `captured-object-of-a-bound-root-reaches-the-cluster-of-its-handle` failed.
