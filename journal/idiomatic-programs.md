# Idiomatic programs

## Problem

The tests of the Clojure API were written together with it, so they share its blind spots. To find
those, a model that had seen only the API contract, and knew Clojure and core.async, wrote 116 small
programs: 47 over atoms, 27 over refs and 42 over channels. It opened no source file, test or page
of this repository until they were written. They are in
`harness/src/test/clojure/lockstep/idioms/programs`, and none has been changed since.

Each file is loaded twice, with different `make-atom`, `make-ref`, `make-chan` and `dosync`. Results
are compared in printed form, so that types and order count.

```sh
mvn -pl harness -am test -Dtest=IdiomaticProgramsTest
```

## First run: 109 of 116 agreed

| Program | What happened | Outcome |
|---|---|---|
| `custom-printing` | **Silently different**: the record's `print-method` was ignored | Methods travel; see below |
| `edn-round-trip` | `clojure.edn/read-string` was refused | Allowed; the EDN reader is now instrumented like the rest of Clojure |
| `memoized-helper` | Refused, for the atom inside `memoize` | Ships without its cache |
| `ref-created-in-transaction` | A validator from `comp` inside the transaction was refused | Stored as the call that creates it |
| `validator-built-with-partial-in-transaction` | The same with `partial` | The same |
| `request-with-reply-channel` | An auto-ack handle could not be put on a channel | The encoded handle has an auto-ack flag |
| `registry-of-functions` | Storing a function in an atom is refused | **Still refused** |

Now 115 agree, and the test asserts the refusal of the last.

Functions could be stored as comparators are, with their bundle embedded. That would trade a clear
refusal for silent differences: a function that is read back is not `=` to the original, so
`(swap! listeners disj f)` would remove nothing, and it would see its own copies of the record classes
and Vars. It would also run one client's code in another, without limits.

## Extensions of built-in multimethods and protocols

A server has one Clojure for all applications, so it cannot install an application's `print-method`.
The client cannot tell from the code alone whether one matters: `(swap! a str)` prints whatever records
the atom holds.

| Option | Verdict |
|---|---|
| Refuse every call that names `str` once any extension is loaded | Any library with a `print-method` would disable `str` |
| The server asks for a method when it needs one, and the client retries | The retry would reorder `swap-async!` calls |
| Ship all methods with every call | `(swap! a inc)` would need a bundle, and one method with I/O would fail all calls |
| **Each call binds a table; the server consults it at dispatch** | Chosen |

The table holds the methods if the call names a printing function, and otherwise only their dispatch
values, so that an unexpected use (`.toString`) is refused. A method that cannot be shipped becomes a
reason in the table, and fails only the calls that reach it. With no extension there is no table.

Extensions of `CollReduce`, `IKVReduce`, `InternalReduce` and `Inst` are always listed as reasons,
because nearly every function can reach `reduce`. The first version wrapped only the protocol
functions; a test showed `inst?` still answering false, since `satisfies?` reads the protocol map.
`datafy` and `nav` are now refused: loading core.async alone changes their results in the client.

## Other differences found by review

- **Captured arrays and Java collections.** A change stayed on the server. They are now compared with
  a snapshot after the run, as those in Vars already were, and a change fails the call.
- **`compare-and-set!`.** The differential test had wrapped `count` in `long`, and the server was
  suspected of comparing encodings. That guess was wrong: the server uses `=`, and it is Clojure that
  tells `(int 3)` from `3`, by identity. The generator is restored, and the run on Clojure compares
  by `=`. The real defect was the opposite: a value with an array, a pattern or NaN was never `=` to
  its own copy, so a compare-and-set loop on it never ended. Equal encodings now match too.
- **`*print-dup*`** did not travel, and a handle printed differently on a server.
- **A transducer's final outputs** were pending puts, which end with their session. The close now
  moves them into the buffer even if it is full, as core.async does.
- **A bundle that exceeded a limit while loading** stayed refused. The refusal is now reported once.

## The test for "no election"

It compares each shard's term before and after the bad functions, and failed twice for another
reason. A new cluster can elect any server first, and hands each shard to its preferred leader about
5 s later. Waiting for one shard per server was not enough, since the first leaders can be a
permutation. The test now waits for the preferred leaders before it reads the terms.

## Startup

CPU time by thread during `start-cluster` in a cold JVM (1.4 s of wall-clock time, 4 processors, on an
overloaded machine): JIT compilers 3.3 s, reading and instrumenting Clojure's classes 1.1 s, loading
them 0.8 s, the caller 0.8 s, event loops 1.0 s. These overlap, and a profile showed no method that
stands out, so nothing was changed there. The client's warm-up now also reads one class through the
agent; its gain was within the noise.
