# A delayed copy of a proposal blocked a key permanently

**Found by** a model that wrote none of the code, testing recorded histories and outages.

**Cause.** The copy arrived after the decision, and got a second claim. The coordinator aborted no claim of an attempt with a withheld result, and the participant did not confirm the puts while it had a claim.

**Fix.** Only the origin's claim, which binds the request, is exempt from that abort.

**Test.** `DelayedProposalTest` failed without the fix.

**Cost.** None.
