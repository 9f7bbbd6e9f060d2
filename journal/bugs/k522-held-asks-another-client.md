# In a transaction, held? asked the wrong client

Found by a model that wrote none of the code, testing clients. A handler's body built a ref with one client and its channel with another.
`held?` was false, so five tasks were acknowledged without their effects.

**Cause and fix.** Those of k512: the encoder reported only the first client. If both clients belong to one cluster, the transaction now runs on
the handler's client, and has its effect. If they belong to two, it throws `function-rejected` with no effect, and the attempt fails.

**Tests.** `identity_test.clj`: `handler-that-builds-its-handles-with-two-clients-holds-its-value` and
`handler-that-builds-its-handles-in-two-clusters-is-refused`. Both fail if a call reports only its first client.
