# A transaction that reached two clusters wrote to the wrong one

Found by a model that wrote none of the code, testing clients. With `(def clients {:east … :west …})`, a body that used
`(ls/ref (clients :west) "stock")` changed the east ref. One that moved a ref between the clusters left no copy. 0.2.0 has the bug too.

**Cause.** Every client travels as one tag, and the encoder reported only the first client to the check for one cluster.
The same mistake was in collections of over 16 handles, of which it reported only the first.

**Fix.** The encoder reports every client, including those of such handles. The call is refused with no effect.
A body that reaches two clusters and uses only the first is now refused too, as it already was with handles.

**Test.** `transaction_test.clj`: `every-client-of-a-transaction-belongs-to-one-cluster`. Its three cases failed without the fix.

**Cost.** One more list per call.
