# Predicting the keys of a transaction

**Replaced in part.** A delivery is now [identified by an object](delivery-identity.md), so no transaction is submitted again to find one. The prediction of keys stays.

## Problem

A transaction is ordered on its keys before it runs, but `ls/dosync` takes arbitrary code. A key that
is found only while the body runs costs another evaluation and another round between shards, with
the other keys held. Predicting too much is worse: a body that captures 50,000 depot handles must
not wait in 50,000 queues, and should not send them with every call.

## Options

| Option | Finds | Verdict |
|---|---|---|
| Handles met while encoding the closure | Captured handles, also in Vars and task maps | Kept, for collections of up to 16 handles and 64 keys in all. It is free, and covers the dispatch job. |
| A dry run of the body in the client | Also handles built in helper functions | Rejected without building it. The client has no step limit, so an endless loop would hang the caller, and placeholder values can make a correct body loop. Limiting it to bodies that once completed does not help when the loop depends on the input. |
| The macro evaluates selections ahead | `(depots i)`, `(get-in ...)`, `(ls/atom client (str ...))` | Kept. It evaluates only lookups in plain collections and a few functions of scalars, so it runs no application code and cannot throw. |
| A reconnaissance run that reads without ordering | Everything | Rejected without building it: every transaction pays a round trip, and the keys can still change. |
| The server stops at the first missing key | Everything | Needs one round per key of a loop. |
| The server continues past a missing key | Everything | Kept as the fallback. |

**Hoisting.** If the body only selects from a local collection, the macro selects before the
transaction, and the closure captures the handles and `nil` in place of the collection. If any
selection finds no handle, the closure gets the collection and evaluates the original form. So a
failed prediction cannot change a result or an exception. The macro enters only forms whose scoping
it knows; a full macroexpansion would have to reproduce `&env` and type hints.

**Speculation.** After a miss the run has no effect, so it may continue on guesses. Reading a missing
object as `nil` ends `(reduce #(+ %1 @%2) 0 refs)` at the first element, so a missing object reads as
the latest available one. Guesses are limited to 7 times the available keys (at least 8, or 256 while
no guess was read), because `(some free? refs)` would otherwise take every key to use one.

**Deliveries** (superseded by [delivery-identity.md](delivery-identity.md))**.** The client must name the deliveries that a body may acknowledge. It uses the `ack!`
forms that the macro saw, or else captured objects that are identical to a held value. Numbers and
keywords are excluded from the second rule: a captured `1` is identical to any other thread's `1`.
Any other acknowledged value fails the run, and the client submits it again with that delivery.

## Measurements

Median latency in ms of one client thread, in three alternating rounds after a warm-up round. Three
server processes, 64 shards, 5,000 refs, two random refs per transfer. The 32-core machine had a load
average of 62 from other work, so differences under about 3 ms are noise. Repeat this on a quiet one.

| Body | Rounds |
|---|---|
| Transfer between captured handles | 9.1, 10.1, 10.4 |
| Selected from a Var in the body | 8.2, 11.1, 11.7 |
| Selected from a local in the body (hoisted) | 10.3, 10.9, 11.0 |
| Selected from a Var in a helper (discovered) | 11.6, 12.2, 10.1 |
| Selected from a local in a helper (discovered, collection sent) | 14.8, 17.4, 12.0 |
| `alter` on 200 refs in a loop | 16.3, 23.6, 15.6 |
| Sum of 200 refs | 43.9, 47.0, 28.5 |

A loop over 200 refs costs 2 to 5 transfers, not 200. These runs do not separate prediction from
discovery; under contention, where the extra round holds keys, they have not been compared.

## What went wrong

- The first version of the macro predicted nothing: a `some->` ended at the `nil` that meant "not a
  macro", so no function call was entered. The differential test still passed, because discovery
  gives the same results. Prediction needs its own test of the predicted keys.
- Matching only captured Clojure collections missed byte arrays, which the fallback cannot find by
  equality either.
