# Live takers lost their deliveries in a mass reconnection

A fault scenario had shown this once. A model that wrote none of the code, checking histories, reproduced it by closing the connections of 400 clients in one process.

A disconnected taker had 500 ms for each affected host, restarted whenever a session of the shard attached again. But 400 clients in a process, or behind a proxy, are one host.
And they pass each step of their handshakes together, so on a slow machine none attaches in the first 500 ms. With eight cores the case passed; with one, 33 deliveries were revoked.

The timeout now also applies once per 25 clients that disconnect from the leader's loop within a second, whichever of its shards they use, up to the taker timeout.
`TakerTimeoutTest.grantsManyClientsOfOneHostMoreTimeToReconnect` failed without the fix. The values of a dead process return later if it had over 25 clients, or if as many others
disconnect in the same second.
