# A shard served on after a client had proved a rollback

Found by a model that wrote none of the code, reviewing the tests. After all disks were rolled back, a client that was confirmed 10 was refused
only until the log had regrown, and then read 5. Other clients were never refused.

## Cause

A client sent only its highest index. The shard once stopped on that, but then any client could stop it with an invented number. The change that
closed this hole also inverted the test.

## Fix

Replies carry a receipt: term, index and a signature. The key is derived from the founders' incarnations, which every server has on every version
of its disk, and no client has. A leader that lacks a signed entry holds all inputs until a majority confirms it, and then stops the shard on all
replicas. `force` ends that.

- The term exposes a regrown log, and the terms in the snapshot expose one that was compacted since.
- A cluster that starts twice from one cold snapshot would elect the same term twice. The first election after a restart therefore skips a random
  number of terms below 1,024.
- The proof is not stored. A client that still runs presents it again after a restart of all servers.

## Tests and cost

`NodeRecoveryTest.leaderStopsWhenAClientHasSeenAnIndexBeyondItsLog` is back in its first form. It failed without the fix, as did
`LostWritesTest.clientExposesARollbackAfterTheLogHasRegrown` and `shardStaysStoppedWithoutTheClientAndThroughARollingRestart`. `ClientMemoryTest` sends forged receipts.

Each reply and read has about 11 more bytes, and a leader hashes one SHA-256 block per log entry.

## A repeated term

The skip left a regrown log undetected once in 1,024 rollbacks. More random bits do not fit in a term: a jump of 32,768 already means that `force` ran, also in released data.

A leader's first entry, which was empty, now holds a random id of 42 bits. Snapshots keep it, and receipts carry and sign it. Terms of released formats have no id, and match any.
`LostWritesTest.clientExposesARollbackAfterTheLogHasRegrownInTheSameTerm` restores one snapshot until a term repeats. It failed without the fix, with and without a compaction.

Each reply, read and `Append` has 6 more bytes.
