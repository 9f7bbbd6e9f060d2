# An `alts!` put delayed its later clauses for 2 s

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** `(alts!! [[ch 0] (timeout 100)])` took 2 s if it met the `alts!` take of a paused client.

**Cause.** The first offer runs on the calling thread, before the later clauses start.

**Fix.** Without `:priority` and `:default`, the first offer withdraws after 100 ms and the clause parks.

**Still open** with `:priority`, as in the reported call. A paused taker looks like a slow one or a failover, so a shorter wait would let a later clause win against a ready put.

**Test.** `BlockedPutsTest.timeoutClausePassesAnOfferToAPausedTaker` failed without the fix. `timeoutClausePassesAnOfferWithPriority` is expected to fail.

**Cost.** A second offer if the taker needs over 100 ms.
