# Medium-sized functions evict the bundles of a waiting call

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** A swap and its validator, each with a table of 300,000 entries, time out while other clients run functions with tables of 10,000.

**Cause.** The two bundles exceed the pool of code. A pin holds only against the awaited bundle, so any other load of more than 1/32 of the pool evicts them.

**Open; no fix was tried.** A pin that holds against every load needs an end for calls that never return, and a bound on all pins together.
The cache knows neither calls nor time, and without both, pins would exhaust the heap.

**Test.** `SandboxEvaluatorTest.otherLoadsDoNotEvictTheBundlesOfAWaitingCall`, expected to fail.
