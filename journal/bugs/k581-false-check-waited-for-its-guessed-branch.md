# A transaction whose `held?` is false waited or failed in the other branch

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, testing clients.

**Symptom.** A helper ran `(if (held? ...) (do (put! ...) (ack! ...)) :skipped)` for a finished task. It timed out while the put's channel was full. With 3,000 refs in that branch it threw `:lockstep/limit-exceeded`.

**Cause.** A run guesses that a check without a delivery is true, and reports it at its end. The server treated what the guessed branch needed as certain.
By the same cause, a key of that branch on a lost shard made the transaction wait.

**Fix.** After such a check a put needs no room, and violations of the sandbox do not count. A run that misses keys carries the report of its checks.
The coordinator ends the transaction with that report if the keys exceed a limit, or are unavailable in an outage.

**Rejected, not built.** Reporting before any key is acquired. A loop over a batch often stops at a missing key, so it would need one submission for each value.

**Tests.** The three `false-check` tests of `check_test.clj` and three cases of `GuessedCheckTest` failed without the fix.

**Cost.** Each run that misses a key after such a check encodes a report. A function that exceeds a limit after a true check runs once more. Not measured.
