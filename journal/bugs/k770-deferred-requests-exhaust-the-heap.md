# Puts and watches that waited for a grant exhausted the leader's heap

Found by a model that tested the bounds of entries (K770, K771). Only transactions were admitted by the pool of requests. A put that waited for a transaction's grant was counted in it, but never
limited, so 50 clients with 16 MB each stopped a server. A waiting watch was admitted by the results that existed then, so 300 watches of a granted ref of 3.9 MB all copied it in one input.

- `RequestAdmission.mustAwaitMemory` now delays a put, an offer or a watch that would wait for a grant, by the rules of transactions. A waiting watch counts as its object. Operations that run at once are not delayed.
- A watch that has waited is refused if results take twice their pool, like a call. That covers an object that grows during its grant.

All cases of `DeferredRequestMemoryTest` failed without the fix.

Costs: one read of the pool's counter per channel operation. While the pool is full, the later requests of that client on that shard wait behind such a put.
Puts that wait for an earlier reservation are [refused instead](k774-reserved-puts-exhaust-the-heap.md).
