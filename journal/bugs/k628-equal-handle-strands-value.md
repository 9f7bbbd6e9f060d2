# An equal handle of another client stranded a value

**Found by** a model, as a tester of channels.

**Symptom.** `held?`, `ack!` or `nack!` through another client's handle reported a revocation. The value then stayed held until its client closed, and a consumer with `:concurrency 1` stopped.

**Cause.** The request used the session of the handle's client. The shard refused it, and the client marked the lease as revoked.

**Fix.** A held lease knows its client, and `Settlements` sends through that one. The lease drops the reference when it ends, so that a retained value does not keep a closed client in memory.

**Cost.** One field for each lease.

**Test.** `identity_test.clj`: `equal-handle-of-another-client-checks-and-settles-a-delivery`. Seen to fail without the fix.
