# An `alts!` put that waited during a close used a new transducer state

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing the clients.
With `(comp (drop 1) (partition-all 2))`, the put returned true and its value never arrived. `distinct` emitted a duplicate.

**Cause.** The close had completed the handle's state, so the [earlier fix](k356-reserved-put-during-a-close.md) ran the input through a new one. It also restarted the state of an open channel after a failed close watch.

**Fix.** The second state is removed. A close first selects the handle's waiting clauses and transforms their values, and then completes the state.
A put that the close has missed omits its reservation, so a closed channel refuses it and an open one accepts it in the handle's state.

Deferring the completion was rejected: if the last clause loses, nothing entitles the client to put the final outputs. Refusing every waiting put would differ from core.async in the plain case.

**Test.** `transducer_test.clj`: `alts-puts-that-wait-during-a-close-use-the-state-of-their-handle`, seen to fail without the fix. `put-is-refused-if-a-close-follows-its-selection` covers the missed put.

**Cost.** The clause wins at the close, where core.async lets it wait for room or a timeout. A clause that gets its room during the close, or whose `alts!` has a poll that stalls for 100 ms, can return false with no effect.
