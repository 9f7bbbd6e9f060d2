# Blocked data connections got no relay

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** A proxy held every data connection between two servers, and passed their control connections. Transactions between their shards failed for as long as that lasted.

**Cause.** A silent data connection is reopened on the same path. Only the failure of the control connection selects a relay.

**Fix.** The node that opens the data connection selects a relay once a peer that answers pings has sent no data for two timeouts of a silent connection (`DataPath`).
Every eight such timeouts it opens a direct trial connection, which ends after the handshake and replaces nothing. It returns to the direct path when that is answered.
Without the trial, one short stall would leave a pair on a relay, or each attempt to return would interrupt its traffic.

**Cost.** A new path in `PeerHello`. A path that passes handshakes but no data interrupts the traffic after each trial.

**Tests.** `PeerConnectionsTest.relayIsUsedIfEveryDirectDataConnectionCarriesNothing` and `relayedDataConnectionLastsUntilTheDirectPathWorks`; both failed without the fix.
