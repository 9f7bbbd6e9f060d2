# Medium-sized functions evict the bundles of a waiting call

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** A swap and its validator, each with a table of 300,000 entries, time out while other clients run functions with tables of 10,000.

**Cause.** The two bundles exceed the pool of code. A pin holds only against the awaited bundle, so any other load of more than 1/32 of the pool evicts them.

**Fix.** The cache reserves the bundles of one waiting call at a time. No load evicts them that would fit in the pool by itself, with the bundles pinned for it.
The reservation ends when the call finishes, or after 256 loads if it never returns. A load of more than the whole pool still evicts them, since keeping both has no bound on the heap; the call then loads them again.

**Cost.** During a reservation, loaded code can take one more pool, and other medium-sized bundles can evict each other.

**Tests.** `SandboxEvaluatorTest.otherLoadsDoNotEvictTheBundlesOfAWaitingCall` failed without the fix. `bundlesOfAFinishedOrAbandonedCallAreEvicted` covers the end of a reservation.

**Still open.** The call can time out while loads of more than the whole pool continue, or while another call has the reservation.
`loadsLargerThanThePoolDoNotEvictTheBundlesOfAWaitingCall` shows the first trigger, and is expected to fail: after 10 loads the call still asks for a bundle.
It differs from the passing test only in the size of the other function.
