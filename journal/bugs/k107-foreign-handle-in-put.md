# A handle changed its cluster in a put

Found by a model that wrote none of the code, testing clients.
The taker's `swap!` changed the atom of that name in the channel's cluster.

**Cause.** A handle travels as a name, and only calls checked its cluster.

**Fix.** The client checks each handle of each value that it encodes.

**Test.** `transaction_test.clj`: `handles-of-two-clusters-are-refused`. Seen to fail without the fix.

**Cost.** None.
