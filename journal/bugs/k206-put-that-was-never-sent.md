# `resolve-outcome` returned true for a put that was never sent

**Found by** a model that wrote none of the code, testing recorded histories.

**Cause.** A handle that has seen its channel closed first sends an empty put, so that `put!` can return false. If that probe timed out, its exception
was thrown as the put's, and its answer "open" was decoded as true. `offer!`, `close!` and `isClosed` shared that decoder, so they resolved to wrong results too.

**Fix.** After a failed probe the put is sent, and the handle stops probing. Each operation has one decoder for its prompt and its resolved result, and an absent
channel resolves as a closed one. Clearing the flag at each successful put was rejected: a put that was pending at `close!` succeeds after it, and the next `put!` would return true.

**Tests.** `put-is-sent-although-the-check-for-a-closed-channel-times-out` and `resolved-offer-and-close-return-their-usual-results` in `lockstep.async.late-reply-test` failed without the fix.

**Cost.** None.
