# Reads after asynchronous swaps

## Problem

A `deref` or a `dosync` directly after the same client's unfinished `swap-async!` missed it in 271 of 300 tries if the atom had [moved](key-moves.md),
and in none of 300 if it had not. Nothing ordered them in either case. An unmoved key merely has one path, while an ordered call on a moved key goes through its home,
and a read goes straight to its pool. A program could thus see a move.

## Decision

The client orders them (`UnfinishedCalls`). A read, a page of a scan, a new watch or a transaction starts once the client's earlier ordered calls on its keys have
finished, whether or not the key has moved. Later calls do not delay it. That costs one more round trip, and only while such a call is in flight.

A transaction can also discover a key. It therefore follows the calls on all keys that the client knows to have moved, for at most two ticks of 250 ms:
a call needs only a head start to its pool, and a lost pool must not stop other transactions. This is no guarantee, as it is none for an unmoved key.

## Rejected

| Design | Why |
|---|---|
| Send such a command to the home, which orders it | A transaction has one origin, and its keys can have several homes |
| Wait only if the key is known to have moved | The first command after a move would still miss the swap |
| Also hold later swaps behind a waiting read | Alternating `swap-async!` and `deref-async` would take a commit per pair |
| Every transaction follows all unfinished calls | A handler that counts with `swap-async!` would add a commit to each transaction, and an outage of the counter's shard would stop them all |
