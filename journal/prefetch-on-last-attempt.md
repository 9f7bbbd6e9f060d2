# A worker's crash could turn prefetched values into dead letters

Found by a model that wrote none of the code, testing consumers by reading their code.
A consumer held values on their last attempt without running a handler on them. After its failure the next one moves such a value without running it either.

**Cause.** A shard counts the failure of a taker against every value that it held.

**Fix.** `PrefetchGate` gives back a value on its last attempt unless a handler is free, and pauses prefetching. A consumer with limited attempts starts to prefetch only after its first value,
since that may be the one that brought down its predecessor. A crash within the round trip of that give-back still counts.
Telling the shard about each start would close that too, for a commit per value.

**Test.** `attempt_test.clj`: `value-is-not-prefetched-for-its-last-attempt`. Seen to fail without the fix.

**Cost.** With `:max-attempts 1`, `:prefetch` has no effect.
