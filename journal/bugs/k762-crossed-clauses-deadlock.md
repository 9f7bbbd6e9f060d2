# An `alts!` with put and take clauses stopped its channels for 30 s

Found by a model, as tester, with no fault, before the release of [positions of reservations](../positions-of-reservations.md).

**Cause.** The leader deferred a poll behind a put clause unless the session had a notice. But any poll of the session uses up a notice.
The poll that really answered it then waited, with the lock of its `alts!`, for a put clause that needed that lock or the lock of a crossed call. Only the client's timeout ended that, and all puts waited meanwhile.

**Fix.** The client says which polls may wait, with `OrderedPoll`: `poll!`, and the first polls of a call with `:priority` or `:default`. A plain `Poll` never waits.
Marking the other polls instead would have left the deadlock to clients of 0.4, which run against version 5 during every upgrade.

**Cost.** A `poll!` of a client of 0.4 still misses a waiting put clause.

**Tests.** `ChannelOrderTest.pollThatAnswersANoticeDoesNotWaitForAnAltsPut` and `SelectionTest.onlyAPollBeforeTheCallParksWaitsForPutClauses`.
