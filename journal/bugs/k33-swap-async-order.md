# `swap-async!` was overtaken when its function read another shard

**Found by** three models that wrote none of the code, testing transactions, clients and recorded histories.

**Symptom.** `(swap-async! driver #(assoc % :price @tariff))` took effect after the same thread's later `reset!`, and overwrote it.

**Cause.** Order came only from the key's queue, in which a call on one shard is a barrier. A call that discovered a remote key was no barrier, and
could also be parked or forwarded, outside every queue.

**Fix.** The client marks a call as ordered if it is asynchronous or follows an asynchronous one of its thread. The origin links a session's running ordered calls
per key (`OrderedCalls`). They still queue as before. One that gets its turn while its predecessor is running leaves the queue until that one ends.
An ordered call is never forwarded: its claim would survive a failover, and the resent later calls would run first if it then aborted.

Two simpler forms were rejected. Starting each call only after its predecessor would give a session one swap per hand-over of a contended key. Ordering
every transaction with one predicted key would make a `swap!` wait behind a `dosync` that is parked on a full channel.

**Tests.** `OrderedCallTest`; all three tests fail without the fix. A third of the simulator's swaps are now ordered.

**Cost.** One byte per transaction. A client's asynchronous calls on one atom that use another shard run one at a time, at two commits each, which [a later fix](k154-ordered-calls-one-at-a-time.md) removed.
While one waits for a lost shard, that client's later asynchronous calls on the atom wait too, also those of other threads.
