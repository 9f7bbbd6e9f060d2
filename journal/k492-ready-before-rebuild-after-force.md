# Replacements are ready too early after a force

Found by a model that wrote none of the code, testing operations. Open.

One passed `/readyz` with 6 of 64 replicas. Three of six runs showed a missing replica.

**Cause.** `StatusCollector` counted shards with too few members only on a node that was in none of them.
The later fix of k368 changed that count, but this case was not run again.
