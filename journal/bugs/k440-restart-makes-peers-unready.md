# A restart made healthy servers fail `/readyz` for about 0.1 s

Found by a model that wrote none of the code, testing operations. In a rolling restart of 7 servers, polled every 50 ms, up to all 6 others answered 503 as a server returned:
"nodes [n] do not reach this server at its address, or have removed it". It matters to a probe that acts on one failure.

- **Cause.** A peer is alive at its first pong, which can precede the peer's own connection. It counted as one-way at once.
- **Fix.** A peer has 8 failure timeouts to connect, the longest that it keeps a silent connection. A server that no peer has reached since its start
  grants no such time, so a wrong address never makes it ready.
- **Cost.** A running server that becomes unreachable fails `/readyz` 8 failure timeouts later.
- **Test.** `PeerConnectionsTest.restartedServerIsNotReportedAsOneWay`, which failed without the fix. `serverThatNoPeerReachesIsReportedAsOneWay` covers the true reports.
