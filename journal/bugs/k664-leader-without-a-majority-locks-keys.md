# K664: a leader that knew of its lost majority locked keys of live shards

**Found by** the simulator, and reproduced on processes by a model, as a tester.

**Symptom.** Transactions that started up to 0.4 s after the leader had logged both followers as down left keys of a live shard stuck.

**Cause.** A proposal does not wait for a commit, and the leader steps down only when its followers have been silent for two failure timeouts.

**Fix.** The leader sends no proposal while the failure detector reports no live majority. Proposals may be lost anyway, and are repeated.
Stepping down at once lost, because a reset of two connections would then cost an election.

**Cost.** After such a reset, a transaction can wait for one retransmission. Proposals from before the detection still lock keys; that is K13.

**Test.** `LostMajorityProposalTest`, which failed without the fix.
