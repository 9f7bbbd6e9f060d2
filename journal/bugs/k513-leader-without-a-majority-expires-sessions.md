# A leader without a majority expired the sessions of live clients

Found by the simulator: seed 79314 at 64dd8aca, the only failure among seeds 20,001 to 100,000. A value was redelivered although its holder had no fault.

**Cause.** With a failure timeout of 4.75 s, a leader that had lost its majority led for another 25 s. It answered nothing, and heard no more from its clients.
After 19 s it appended the expiry of their sessions, which committed when it was elected again.

**Fix.** A leader measures no silence while its entries have waited over 2 s for a commit.

**Test.** `TakerTimeoutTest.measuresNoSilenceWhileTheLeaderCannotCommit` failed without the fix. The seed passes with the fix applied to 64dd8aca. It was not run on real processes.

**Cost.** After such a stall, a dead taker's timeout starts again.
