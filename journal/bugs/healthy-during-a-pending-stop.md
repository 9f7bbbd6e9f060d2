# The cluster was healthy while a server waited to stop

**Found by** a model that wrote none of the code, testing rolling restarts.

**Symptom.** A script sent SIGTERM to each server once `status --wait-healthy-s` had passed. Two servers exited within 0.2 s, and a swap took 3 s.

**Cause.** A busy server [waits for a cold peer](../cold-servers.md) before it hands its shards over, and reported its stop only after that wait.
The same warm-up then ended the wait of both servers.

**Fix.** Status and readiness report the stop from the signal on. For a script that checks neither, a waiting server that sees a peer stop
waits for its whole 24 s. Two waits that end within one heartbeat can still end together: excluding that needs an agreement between the servers.

**Test.** Two cases of `SteadinessTest`, which failed without the fix.
