# `force` waited 2 minutes for a shard that had stopped again

**Found by** one run of the full tests.

**Symptom.** `force` timed out, and did not say why.

**Cause.** A running client proved a loss between the election and the next status query, so the command never saw the
leader.

**Fix.** It ends as soon as such a shard is outdated, with an error that names the cause. It does not accept that loss, which
was not in its plan.

**Test.** `ForceOutcomeTest.failsIfTheShardStopsBeforeItsLeaderIsSeen`, on a scripted server. It fails without the fix.
