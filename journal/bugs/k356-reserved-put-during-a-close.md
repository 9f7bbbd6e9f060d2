# An `alts!` put or an `offer!` through a transducer was lost in a close

**Replaced.** Channels now [accept only stateless transducers](../stateless-transducers.md), and a put is one request.

Found by a model that wrote none of the code, testing the clients.
The put returned true, and `partition-all` kept its value for good.

**Cause.** These puts reserve room first and transform later. A close flushed the transducer in between, and the shard accepted the put for its reservation.

**Fix.** The client watches for a close before it reserves. If the transducer was flushed since, the input passes through a new state, whose final outputs travel with the reservation.
Completing the handle's own state was rejected: it can hold the inputs of later puts, which the close has refused. Refusing the put would differ from core.async.
At first that put could overtake the earlier final outputs (1 of 935 random episodes), so the client now has the shard admit those first.

**Test.** `transducer_test.clj`: `alts-put-that-waits-during-a-close-is-delivered` and the test after it. Seen to fail without the fix.

**Cost.** Such an input has a partition of its own. A clause that loses also makes a `close!` wait for its client.

The new state lost values too. [Its replacement](k430-waiting-put-uses-a-new-state.md) describes the current fix.
