# With two clients, a transaction ran on the one that held nothing

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing clients.
`held?` was false for a held task, which was then acknowledged without its effect.

**Cause.** The client of the first captured channel ran the transaction.

**Fix.** `TransactionClients` prefers the client that holds values of a captured channel. If a value is missing while another reached client holds values of its channel, the transaction is refused.

**Test.** `identity_test.clj`: `transaction-runs-on-the-client-that-holds-its-value` and `transaction-on-the-values-of-two-clients-is-refused`. Seen to fail without the fix.

**Cost.** None with one client.
