# Predicted and guessed keys counted toward the limits

**Found by** a model that wrote none of the code, testing transactions, and another testing clients.

**Symptom.** A transaction on one of 16 captured refs of 1.2 MB, or along 100 links, always got `limit-exceeded`.

**Cause.** A footprint only grew, and the limits applied to all of it.

**Fix.** At the limit in bytes, the transaction starts again with the names that it certainly needed, and fails only if those exceed it. At the limit on keys, it starts again with
the names of its last run: keeping only the certain ones would gain one key per attempt in a loop of which half the guesses are right. Each restart halves the
guesses. Ending guesses at once would take a round trip per key before an oversized transaction fails.

**Tests.** The two limit tests of `WrongPredictionTest` fail without the fix. `TransactionTest.discoveryEndsAtKeyLimit` and `oversizedReadSetFails` had asserted
the bug, with bodies that did not use their keys; they now read them.

**Cost.** An oversized transaction takes up to a dozen attempts to fail.
