# Channels accept only stateless transducers

## Problem

A transducer runs in the putting client, so its state lived in one process. With `partition-all`, a producer that halted had 7 acknowledged puts
and 0 delivered values. With `distinct`, two producers delivered one booking twice. A partition had only the delay of its last input, so a value
that was delayed for 10 minutes arrived at once. About 20 fixes had added a registry, a watcher of other clients' closes, channel ids and staged
multi-part puts, and five known issues remained.

## Options

| Option | Result |
|---|---|
| Keep patching | An input that is acknowledged and exists only in one process can always be lost |
| A new instance for each put, and no check | `partition-all` silently emits single values |
| Run the transducer on the shard | A snapshot would have to include closures with mutable state |
| Accept a list of stateless steps | Chosen. It deletes about 1,100 lines of the client, and five operations of the protocol |

## Decision

`StatelessTransducers` walks the closures of `comp`, and compares each step with the classes that `map`, `filter`, `keep` and `cat` return in the
running Clojure. A put sends all its outputs in one `PutAll`, or throws.

The first plan checked the reducing function that the transducer returns, as the old code did. That accepts
`(fn [rf] (let [seen (volatile! #{})] ((remove ...seen...) rf)))`, a usual way to write `distinct-by`, because its only step is that of `filter`.
So the check reads the transducer itself. State inside the function that is passed to `map` or `filter` cannot be seen; it is the caller's own, as in any other function.

An offer and a put in `alts!` reserve room before they run the transducer, so that a full channel or a losing clause does not run it.
