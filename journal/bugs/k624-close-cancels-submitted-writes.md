# Closing a client cancelled writes that nothing blocked

Found by a model, as tester, with no fault. `close` cancelled within milliseconds the puts behind a `swap-async!` of a new function,
a `dosync-async` that followed a `put!`, and one that acknowledged a value.

**Cause.** Each session closed by itself. It abandoned every unanswered put, parked or not, and ended at once if it was idle,
although a transaction still needed it as its origin or for a delivery.

**Fix.** `ClientShutdown` directs all sessions. A put is abandoned only after a barrier has shown it to be parked, 100 ms after the close began.
The newest goes first, so that the channel gets a prefix of the puts. A session lasts while an unfinished transaction lists one of its deliveries,
and a request of the application opens a new session if it needs one.

**Cost.** A close with parked puts takes 100 ms longer. Each call is linked into a list while it runs.

**Test.** `ClientClosingTest`, whose cases all failed before.
