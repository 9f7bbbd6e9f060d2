# Blocked data connections get no relay

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** A proxy held every data connection between two servers, and passed their control connections. Transactions between their shards failed for as long as that lasted.

**Cause.** A silent data connection is reopened on the same path. Only the failure of the control connection selects a relay.

**Fix.** Open, and not attempted. Selecting a relay after silent connections is not enough: returning to the direct path needs a trial
connection beside the relayed one, and today a new data connection replaces the old. Without that, one short stall would leave a pair
on a relay, or each attempt to return would interrupt its traffic.

**Test.** `PeerConnectionsTest.relayIsUsedIfEveryDirectDataConnectionCarriesNothing` is expected to fail.
