# A thread's puts overtook its take after a poll had timed out

**Replaced.** A sent take now [ends with an answer or an exception](../takes-end-with-an-answer.md), and is never undone.

Found by a model that wrote none of the code, testing the newest fixes of channels. During a server pause, one thread polled, took and put twice. A dropping or sliding buffer of 1 dropped a value that core.async keeps.

**Cause.** The take waited in the client for the answer to the poll, and the puts did not.

**Fix.** A put first starts the deferred takes of its thread. If the poll then turns out to have a value, the client cancels their demand and gives back the values that are under way, so the takes get the late value first.
Deferring the puts instead was rejected: closes, transactions and cancellations would all have to follow them.

**Tests.** `TakersTest.putDoesNotOvertakeATakeBehindAnUnansweredPoll` and `takeThatAPutHasStartedGivesItsValueBackAfterALateOne`. Both failed with the fix taken out.

**Cost.** One map lookup for each put, while the session has takes.

**Limits, from reading the code.** A new leader can deliver to a started take before it answers the poll again; that is the known issue of a take that overtakes a late value.
Deletions and the puts of other threads needed [another fix](k450-go-block-put-overtakes-its-take.md).
