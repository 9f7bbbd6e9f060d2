# A full channel, an outage or another value's crash made dead letters

**Found by** two models, as testers of channels and of a user's service.

**Symptom.** Valid tasks became dead letters, and their keys continued without them: while the output channel was full, while an asynchronous handler waited for a lost shard, and when one of 16 running values crashed the worker.

**Cause.** The consumer recognized only two exception classes, those of fail-fast refusals and of shortages. Every timeout counted as the handler's failure. A crash was charged to each value that had started.

**Fix.**

- Every `:lockstep/unavailable` and `:lockstep/outcome-unknown` postpones the value. So do the refusals for lack of capacity, which are now all shortages: the client's memory budget, and a leader's limits on waiting requests, results and bundles.
- A handler that has itself waited is postponed by 500 ms only. The growing backoff would have delayed a pipeline by up to 30 s after its channel had drained.
- A handler's `:timeout-ms` had the same mistake. A run with a timeout now tracks its operations, and uses no attempt if one of them was waiting.
- A crash is charged only to [a handler that ran alone](../crash-isolation.md). This part needs version 5.

**Cost.** A value whose handler always meets `:lockstep/unavailable` is retried without a limit. A fatal value crashes a concurrent worker three more times. Each operation looks up its owner in a thread-local variable.

**Tests.** All four of `postponement_test.clj` were seen to fail without the fix. `CrashIsolationTest` and `OutageBackoffTest` cover the rules.
