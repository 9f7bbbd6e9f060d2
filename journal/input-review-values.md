# Review of values and transaction bodies with new inputs

A model that wrote none of the code did this review. It wrote the inputs from the user documents before it read the
implementation, and compared with plain Clojure where that has an answer. Client and servers ran on JDK 25; the calls that
try to stall a server ran on JDK 17 too.

## What a second run sees

Each source named 30 keys of a transaction, so one that varies never converges. A first version named one key, and
every source passed: a run that lands on the coordinator's own shard ends the search by chance.

| Input | Result |
|---|---|
| `Math/random`, `StrictMath/random`, unhinted `Random`, `nextGaussian`, `Collections/shuffle`, `random-sample`, `RT/nextID`; `rand` in a multimethod, a memoized function or a lazy Var | repeats |
| `Clock/tick`, `tickMillis`, `withZone`, `OffsetTime/now`, the `time` macro, a stack trace | repeats |
| `str` of an object, array, function or atom; `String/valueOf`; hashes of a class, an enum and a ref; `Set/of`; a set of builders; a `HashSet` of `deftype`s | repeats |
| A stored array modified in place; `set!` of the caller's binding | applied once |
| A `Random`, `AtomicLong` or `Matcher` in a Var; a write to an array in a Var | refused |
| `StringBuilder.append`, `Objects/hash` and `Objects/toString` of a plain object | **varied; fixed** |
| `format`, `ArrayList`, `Optional` or `HashSet` over plain objects, arrays, patterns or exceptions; a Var of `with-local-vars` | **varied; now refused if the call must run again, and such a Var repeats.** Instrumenting `HashMap` would slow the whole server, and refusing always would break updates that run once |
| `find-keyword` | sees the keywords that an earlier run interned; left, since it depends on the process in Clojure too |

## How a body reaches the cluster from the client

| Input | Result |
|---|---|
| A local body with `swap!`, `swap-async!`, `future`, `pmap`, `go`, `thread`, `send`, `put!`, `offer!`, `alts!!`, `lsa/put!`, `close!`, `delete!`, `alter-meta!`, a nested transaction, or a caught refusal | no effect |
| A local body starts a bare `Thread` | **the write stayed; now refused.** An inheritable thread-local also marks the pool threads that the body happens to start, so the mark ends with the body and is ignored below a frame of a JDK pool |
| A captured `(map deref refs)` or `(delay @ref)` | **read outside the transaction, 0 instead of 1; now refused.** Refusing all access would break `(map #(ls/ref ...) ids)` |
| A captured lazy sequence that alters a ref, is infinite, or throws in a part that is not used | throws; left |
| A captured lazy sequence that swaps an atom | the write stays, as in Clojure |
| `lsa/chan` by name in a body | **refused; now returns the handle** |

## Properties of values

99 inputs, most of them observed both in the client and in the sandbox.

| Input | Result |
|---|---|
| Records with all primitive types, munged fields, `IFn`, `IDeref`, `Inst`, extension order; metadata on metadata, queues, subvecs, symbols and empty lists; large array maps; hash collisions; NaN payloads; keywords with slashes; decimal scales; zone overlaps; enums with bodies; nested and record arrays; closures as comparators; embedded pattern flags; fields of `SQLException`, `ArityException` and `URISyntaxException` | same |
| 1,600 random updates of collections with up to 4,000 elements, with equal values of different types and changes of metadata only | same |
| `java.sql.Date`, calendars, `IdentityHashMap`, `PriorityQueue`, `ConcurrentHashMap`, Java map entries, eductions, tagged literals, `reduced`, builders, a cyclic array | refused |
| `(format "%d" "x")` | **a superclass, because the exception has a `Class` field; fixed** |
| A pattern with embedded flags, or a JDK exception with fields, on JDK 25 | **four lines of warnings about `Unsafe`; fixed** with the serialization handles of JDK 24 |
| Views and unmodifiable Java collections; the order of a `HashSet` after an insertion; `compare-and-set!` after a change of metadata | differ as documented |
| `(Boolean. false)` becomes `false`; a `Date` that occurs twice becomes two; `range` is no longer chunked; `(.comparator s)` cannot be called as a function | differ; left |
| An `ex-info` that holds `(filter neg? (range))` | **`limit-exceeded`; fixed.** The exception is encoded again in a metered run that realizes nothing |

## Calls that stall a server

| Input | Result |
|---|---|
| `lastIndexOf` of `"b"` and 2,000,000 `"a"`s in 4,000,000 `"a"`s | **the resent call stalled one server after another; fixed.** The guard compared from the start of each candidate, and the JDK compares from its end |
| `URI.normalize` of 500,000 segments and as many `..` | **no answer; now refused** |
| Forward searches and `replace`; `equals`, `deepEquals`, `hashCode` and `toString` of shared structures; sorts and searches of long strings; `Normalizer`; case conversion; `Duration/parse`; locale extensions; huge numbers, formats and arrays; a regular expression that reads nothing; self-appending builders and lists; endless interning | `limit-exceeded` within 1.3 s |
| A chain of 100,000 causes; data nested 100,000 levels; an endless `toString` in exception data | the exception arrives |

Both stalls are loops that call no method. The abort inserts its check at method entries, and retransformation does not
change a running frame, so each such loop of the JDK needs its own guard. Others may exist, so a server now
reports a call that it cannot abort to its peers, which refuse it, and exits if the call does not end. `Thread.stop` was rejected
because JDK 20 removed it, and a check in every JDK loop because the server's own strings and maps would pay for it.

## Order of asynchronous calls

A `swap-async!` that was repeated for a missing class committed after later calls of its thread.

| Option | Verdict |
|---|---|
| Wait for each call before sending the next | Ends pipelining, for a rare event |
| Wait only for the first call of a function | The need for a class depends on the stored value, so any call can be the first |
| The shard refuses the successors of a refused call, as for puts | Never fails a call, but needs a check between scheduling and evaluation on the path of hot keys. Not built |
| **The client holds new calls, repeats the refused ones in order, and fails one that was overtaken** | Chosen. It costs a map entry per thread and atom with calls in flight; that cost was not measured |

## A test that failed rarely

`deletion-frees-the-state` failed twice, both times after a leader handover. That was a wrong lead: 40 rounds with
forced handovers left no state. Once a built-in call has needed a class, later built-in calls of the process install a
bundle (11,833 bytes), so the result depended on the tests that had run before in the JVM.
