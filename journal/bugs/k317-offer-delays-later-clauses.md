# An `alts!` put delayed its later clauses for 2 s

**Replaced.** An unbuffered channel now [refuses the put of a transaction](../turns-for-transactional-puts.md) and that of an `alts!`.

**Found by** a model that wrote none of the code, testing channels.

**Symptom.** `(alts!! [[ch 0] (timeout 100)])` took 2 s if it met the `alts!` take of a paused client.

**Cause.** The first offer runs on the calling thread, before the later clauses start.

**Fix.** Without `:priority` and `:default`, the first offer withdraws after 100 ms and the clause parks.

**Still open** with `:priority`, and no fix is possible. The put meets a waiting take, so it must win if that take is live, and must not if the take has lost.
Only the taker's process knows which, and until it polls, a paused taker looks like a slow one.

| After a wait of any length, the put | Is wrong if |
|---|---|
| wins, as it did at once in the last release | the take has lost: the put succeeds without a taker |
| withdraws | the taker is only slower than that: a later clause wins against a ready put |

So the wait only chooses how slow a taker may be. It stays at 2 s, which exceeds a failover, as for every other clause.

**Test.** `BlockedPutsTest.timeoutClausePassesAnOfferToAPausedTaker` failed without the fix. `timeoutClausePassesAnOfferWithPriority` is expected to fail. Both use a clock that only its readings advance.

**Cost.** A second offer if the taker needs over 100 ms.
