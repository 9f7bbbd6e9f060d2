# A restart makes healthy servers fail `/readyz` for about 0.1 s

Open. Found by a model that wrote none of the code, testing operations. In a rolling restart of 7 servers, polled every 50 ms, up to all 6 others answered 503 as a server returned:
"nodes [n] do not reach this server at its address, or have removed it". It matters to a probe that acts on one failure.

- **Cause, from the code.** `Peer.markAlive` marks a peer alive at its first pong, which can precede the peer's own connection. `StatusCollector.createHealth` counts it as one-way at once.
- **Fix.** Not attempted. A peer could count as one-way only after that has lasted for a failure timeout, which would delay the report of a wrong address as long.
- **Test.** `PeerConnectionsTest.restartedServerIsNotReportedAsOneWay` is expected to fail. It restarts a simulated server 50 times, with up to 10 ms of network jitter.
