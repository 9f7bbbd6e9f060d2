# Control and data connections disagreed about a peer

Found by a model that wrote none of the code, testing replication. After a firewall rule in one direction, or with a data connection that carried nothing, transactions failed for as long as that lasted.

## Cause

Liveness came from the outbound control connection alone. A data connection was accepted from a peer that counted as down, so a leader that others could
not route to kept its quorum. Nothing checked that a data connection delivered anything.

## Fix

An accepted data connection stays unused until this node takes the peer for alive. Both sides probe it, and close it after 8 failure timeouts of silence.
The planner gives nothing to a peer that does not reach it.

## Tests and cost

Three cases of `PeerConnectionsTest` failed without the fix. The cost is an empty frame every 300 ms.
