# Values that no handler had run became dead letters

Found by a model that wrote none of the code, testing clients and recorded histories.
A task that halted its worker five times took 20 prefetched tasks with it. With `:max-attempts 1`, so did an idle worker that was killed just before the puts.

**Cause.** A shard counts the failure of a taker against every value that it has assigned to it.

**First fix, replaced.** The consumer did not prefetch a value for its last attempt, and the leader returned the deliveries after a closed connection uncounted.
A value that was sent to a frozen or cut-off worker still lost an attempt. And an uncounted value could follow later ones with a delivery count of 1, which a history checker
reported as a break of FIFO order. One counter had two jobs: to mark a redelivery, and to count runs.

**Fix.** The delivery count rises with every failure of a taker, and with every give-back of a value that was overtaken. The attempt number is separate. A consumer with limited attempts commits
`StartAttempt` before it calls its handler, and the failure of a taker uses an attempt only of the deliveries so marked. The same mistake was in withdrawn takes: a value that
was under way to a closing consumer lost an attempt if it had been overtaken.

| Rejected | Why |
|---|---|
| Commit the start only of the last attempt | Earlier attempts are then either lost without a run, or not counted after a crash, which exceeds `:max-attempts` |
| Send the start without waiting for it | A handler that halts its process at once is never counted |

A worker can still fail between that commit and the first instruction of its handler, for at most `:concurrency` values. No protocol closes that gap: the shard receives the same messages
as from a worker whose handler halts the process in its first instruction, and that run must count.

**Test.** `attempt_test.clj`: `failure-of-a-worker-uses-an-attempt-only-of-the-value-that-it-ran` and `attempt-numbers-omit-deliveries-without-a-run` failed without the fix.
`UnsentDeliveryTest` covers frozen and disconnected workers.

**Cost.** With limited attempts, one more commit and round trip before each run; otherwise only before a redelivery. The crash of a plain taker no longer counts toward a consumer's `:max-attempts`.
