# Without a dead-letter channel, nack! evaded max-attempts

**Replaced.** `:max-attempts` now [requires a dead-letter channel](../../docs/channels.md#consume).

Found by a model that wrote none of the code, testing clients. A handler with three attempts ran 39 times in 4 s.

**Cause.** Without a dead-letter target, `DeliveryProcessor` checked the limit only after an exception.

**Fix.** A `nack!` during the handler's last attempt discards the value and tells `:on-error`, as an exception does.

**Rejected.** Checking the limit before each run, as with a dead-letter target. A worker that fails between `StartAttempt` and the call has used the attempt,
and so has a plain taker's `nack!`. That check would discard values on which no handler has run.

**Cost.** A program that limits attempts, has no `:dead-letter` and calls `nack!` to wait now has such values discarded, as the manual says.

**Tests.** `attempt_test.clj`: `nack-in-the-last-attempt-discards-the-value` failed without the fix. `value-is-not-discarded-before-a-handler-has-run` guards against the rejected check.

**Still open.** A value that stops its worker in every attempt is retried: `OpenDeliveryIssuesTest.valueThatStopsItsWorkerIsDiscardedAfterTheLastAttempt`.
The shard gets the same messages from a handler that halts at once as from a worker that fails just before the call, so a discard could lose an unhandled value.
A `nack!` that selects the oldest equal delivery also gives the value back, because its caller may hold another one with attempts left. `:dead-letter` limits both cases.

**Regression.** A handler's `nack!` of an equal keyword that it had polled discarded its own value. A `nack!` now discards nothing while the caller has another equal delivery.
`nack-of-a-polled-keyword-discards-no-value` failed without that.

**Also open.** A `nack!` in `:on-failure` is not limited, since the handler has ended by then. No fix was tried; `nackInTheFailureListenerEndsTheLastAttempt` is expected to fail.
