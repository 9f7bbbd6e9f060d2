# A promise channel dropped dead letters, and a smaller buffer dropped delayed puts

**Found by** a model, as a tester of the code that deletes data.

**Symptom.** With a promise channel as `:dead-letter`, each letter but the first was acknowledged and dropped. `set-buffer!` shrank a dropping buffer with 50 delayed puts to 5, and 45 were dropped when due.

**Cause.** A put on a promise that has its value succeeds. The check of a new size counted only the buffered values.

**Fix.** `consume` refuses a local or remote promise channel. A handle that was never opened does not know its kind, so the first move asks the shard with a `CheckDelivery`, which only a promise confirms.
The leader refuses a size below the buffered values plus the delayed puts. It does so before it logs the request, so the rule for applying one stays, and no new version is needed.

**Cost.** One round trip before the first move through an unopened handle. A client that may put on the channel, but not take from it, cannot make that check.

**Tests.** `consume_test.clj`: `refuses-a-dead-letter-target-that-cannot-keep-every-value` and `moves-no-value-to-a-promise-channel-whose-handle-was-never-opened`; `inspection_test.clj`: `a-smaller-buffer-drops-no-delayed-put`. Seen to fail without the fix.
