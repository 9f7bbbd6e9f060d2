# In a transaction, held? asked the wrong client

Found by a model that wrote none of the code, testing clients. A handler's body built a ref with one client and its channel with another.
`held?` was false, so five tasks were acknowledged without their effects.

**Cause and fix.** Those of k512: the encoder reported only the first client.

**Test.** The script passes with that fix. CI has only the test of k512.
