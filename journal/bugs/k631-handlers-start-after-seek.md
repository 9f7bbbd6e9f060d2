# Handlers started on revoked values after a seek

**Found by** a model, as a tester of topics.

**Symptom.** With `:prefetch 100`, 80 handlers started on skipped values long after `seek!` had returned. An unsubscription and the deletion of a topic or a channel did the same.

**Cause.** A lease counted as revoked only when the whole session's taker epoch had ended.

**Fix.** Each partition of a subscription has an epoch of its own, which the notice of its channel's end finishes. That notice precedes the reply to the seek, and also reaches other clients. So the lease decides, for running values too.
A leader repeats a notice after a reattachment, which must not revoke later deliveries, so `FeedEpochs` remembers its sequence number.
On a plain channel the same notice can mean a close. There the consumer has the shard confirm each value that it had prefetched before.

**Cost.** A map lookup for each delivery of a subscription, and a round trip for each of the last prefetched values of a closed channel.

**Tests.** Both of `revocation_test.clj` were seen to fail without the fix. `FeedEpochsTest` covers the repeated notice.
