# Function shipping

## Problem

`(swap! a f)` must run `f` on a server that lacks the application, for any `f` that people write, with
no JVM flag, at under 5 µs per warm call and 50 ms for the first.

## Source forms or bytecode

A macro that captures forms sees only the symbol `f` in higher-order code, and cannot intercept
`clojure.core/swap!` at all. So we ship bytecode. A prototype compared the ways to read it:

| Method | Result |
|---|---|
| Class loader resource | only classes compiled ahead of time. Used for those, so they need no agent. |
| A `DynamicClassLoader` subclass | sees nothing, because `eval` creates its own loader |
| ByteBuddy self-attach | 0.4 to 1.3 s, and a dependency |
| `jvmtiAgentLoad` through the diagnostic MBean | 0.25 to 1 s. Used for the rest. |

`retransformClasses` cost 27 ms per call in the prototype. Returning an invalid class file aborts it
after the bytes are copied, in 0.1 ms.

## Decisions

- **No static initializer.** The plan was a generated `<clinit>` that reads constants through a hook.
  The linker assigns the static fields instead. A step limit then cannot interrupt class
  initialization, and cycles through Vars need no special case.
- **No inline caches.** Keyword and protocol call sites write static fields. Both are rewritten, so the
  verifier refuses every `putstatic`, and a record loses the one class per field that served the cache.
- **Direct links become calls through a constant.** Clojure's own closures link to classes such as
  `core$first__5449`, whose numbers differ between releases. This broke a 1.11 client in the prototype.
- **Reachability by method name, not whole classes.** A Java lambda lives in a class full of I/O, and a
  record often implements one pure protocol and one impure. Name matching ships more than a type-based
  analysis would, but it also covers unhinted interop, whose method names are string constants.
- **Record classes come from namespace imports**, not from `getAllLoadedClasses`. That needs no agent
  and yields only current definitions. Checking the namespaces on each call is the likely reason that a
  protocol call takes 1.6 µs against 0.64 µs. Gating the check on the JVM's loaded class count would be
  cheaper, but a class is counted before it is imported, so a stale bundle could stay cached.
- **The cache key is the list of classes and Vars that the payload names.** The payload refers to them
  by position, so it is written in one pass, before the bundle is known.

## Results

On a shared machine at a load average above 60, a warm call took 0.19 µs (`inc`), 0.64 µs (a closure
with two helpers) and 1.6 µs (a protocol).

The first `swap!` of each of 74 test functions on a three-node cluster in one JVM, including the upload,
verification and commit:

| Load average | Median | Slowest |
|---|---|---|
| about 25 | 9 ms | 52 ms (`clojure.data/diff`) |
| higher (not recorded) | 29 ms | 146 ms (the same) |

The first row includes 16 calls that failed early because of the bug below. The 50 ms target holds for
ordinary functions and not for a library of that size; neither was measured on an idle machine.

### Capture, the first call and the start of a test cluster

Measured with JDK 17 on a shared 32-core AMD EPYC at a load average above 60, so these are upper bounds.

| Function | Capture and encoding of a warm call | Capture of a new function (CPU time) |
|---|---|---|
| `inc` | 0.19 µs | |
| closure with two helper functions | 0.64 µs | 6 to 13 ms |
| closure that calls a protocol on a record | 1.6 µs | 12 to 34 ms |

Loading the agent takes about 0.4 s of CPU time, on a background thread. A process's first `connect`
waits for it, for at most 1 s.

```sh
mvn -q -DskipTests package
java -cp "harness/target/classes:$(cat harness/target/classpath.txt)" org.openjdk.jmh.Main Capture
```

The first `swap!` of a new function also installs and loads its bundle. The table shows five runs
each, with an in-process cluster of three servers, on 10 cores of the same machine that other jobs
also used.

| Measurement | Wall-clock time |
|---|---|
| First call of a new function, median of 30 | 11 to 12 ms |
| The slowest of those 30 | 13 to 18 ms |
| First function of a process, right after the cluster started | 24 to 46 ms |
| `lockstep.testing/start-cluster` in a cold JVM | 1.0 to 1.1 s |
| The same, counted from the start of the JVM | 1.9 to 2.2 s |

```sh
class_path="$(bin/lockstep classpath --testing):harness/src/main/clojure"
java -cp "$class_path" clojure.main -m lockstep.benchmark.first-call
java -cp "$class_path" clojure.main -m lockstep.benchmark.cluster-startup
```

## What failed

- **Built-in classes were recognized by name and code source.** In the sandbox no class has a code
  source, so a shipped class in a `lockstep` package counted as built in and its captured locals were
  not read. Most calls failed as malformed, but two returned wrong results. Tests with an ordinary class
  loader passed; the first run on a real cluster found it. The class loader is now compared too.
- **One hash across compilation modes.** Two processes with different gensym counters and identity
  hashes give identical bundles for every test function. Ahead-of-time compilation does not always match
  loading from source: the compiler emits `invokeStatic` for the methods of `defmethod` and
  `extend-protocol` in one mode only. Under `-Xverify:none`, recomputed frames change the padding of
  dead code. Either costs one more upload, so both were left.
- `clojure.core/list` is a Java class, and `not-any?` is a result of `comp`. A test now encodes every
  allowed public function.
