# A burst of large results starved the tick

Found by two models that tested limits and transactions. A leader dropped its tick while any input waited, and queued acknowledgements behind inputs that each
caused a run. Only the tick trims outboxes and ends TTLs, so an outbox grew to 700 MiB and the shard was unloaded.

- `WaitingInputs` runs one pending tick, and the latest acknowledgement of each link, before the other inputs. That includes the count that a `Granted` carries.
  These are in arrival order among themselves: with a fixed order, the tasks that one of them runs could block the other for good.
- An attempt that has its grants no longer runs while one of its outboxes is full. It aborts, and parks at its origin. The limit had applied only to new attempts.
- A tick that overtakes inputs could expire a live client whose `Attach` is among them. So `SessionExpiry` does not count the time for which the oldest input has waited.

A trim at each MiB of acknowledgements was planned too. With a tick that cannot starve, and a limit before each run, it bounds nothing more, so it was not built.

`BlockedLeaderTest`, `SizeBoundTest.grantedAttemptsDoNotRunWhileTheirOutboxIsFull` and `TakerTimeoutTest.keepsTakerWhileItsAttachMayWaitBehindOtherInputs` each failed without their part.
A blocked leader allocates one more record per waiting input.
