# `resolve-outcome` threw the error of an internal report

**Replaced in part.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing recorded histories.
It threw `delivery-revoked` for a task that was still held. For `lsa/chan`, `get-stats` and `delete!` it returned protocol objects.

**Cause.** A run that asks for a delivery or a class ends as a failure, which only the normal path recognized. The channel operations decoded their results after the wait.

**Fix.** Such a run resolves as not applied, and the channel operations pass their decoders to the request.

**Test.** `late_reply_test.clj`: the two tests of runs that ask, and `resolved-channel-operations-return-their-usual-results`. Seen to fail without the fix.

**Cost.** None.
