# `held?` was false for a worker's own batch of keywords

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** A `go` block took one keyword with `<!` and four with `poll!`, or chained `take!` callbacks took five. A transaction that checked each finished one.

**Cause.** `poll!` assigned its delivery to the pool thread, and a callback did not inherit the deliveries of the caller of `take!`. So the worker seemed to own one delivery.

**Fix.** Both add to the caller's `TakenDeliveries`. A `poll!` before the first take of a block still belongs to the thread, since core.async 1.9 runs blocks and threads on one pool.

**Tests.** `go-block-holds-the-keywords-that-it-polls` and `callback-holds-the-keywords-of-the-callback-that-called-take` failed without the fix.

**Regression.** A caller's first claim searched only its latest 16 deliveries, and then guessed those of other takers. That held for `<!` already, and now reached `poll!`.
It now searches the evicted ones too. `thread-of-a-go-block-owns-all-keywords-that-it-polls` failed without that.

**Cost.** As in a `go` loop, a chained callback's `held?` after its own `ack!` finds a delivery of its predecessors.
