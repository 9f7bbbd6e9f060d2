# Sandbox: stopping a bad function cheaply

Shipped functions run on shard event loops, up to a million times a second per node. A bad one must
be stopped well within a second, also when it loops inside `clojure.core` or the JDK, and a good one
must pay almost nothing. Only the leader evaluates, so limits need not be reproducible.

All figures are from JDK 17 on a shared 32-core machine with a load average of 4 to 23, taken with
throwaway timing loops and not with JMH. Allow 30%.

## Isolation

The server loads a second Clojure in its own class loader and instruments it on the way. An agent
would have slowed the application's Clojure in a shared JVM, and needs a flag. The copy also lets us
change Clojure itself: `Reflector` calls a checked `invoke`, and `*out*` refuses to print.

| Start-up | Until ready |
|---|---|
| Whole classes through ASM's tree API | 1.3–1.4 s |
| Unchanged methods copied, `__init` classes skipped | 1.1 s (one run) |
| Also reading and instrumenting ahead on other threads | 0.8–1.0 s; 1.2–1.4 s on two cores |

Most of the CPU time is C2 compiling start-up code: on two cores the first version used 3.0 s, and
1.3 s with C1 only. Instrumenting at build time would avoid that, and was not tried.

## The step

Best of 12 batches, in each of three JVMs:

| Step | Update a 10-key map | 1,000-item pipeline | 10,000-iteration loop |
|---|---|---|---|
| Empty | 256–404 ns | 17.6–28.2 µs | 10.1–11.0 µs |
| `ThreadLocal` counter | 481–639 ns | 36.7–53.0 µs | 21.4–42.5 µs |
| Counter in a `Thread` subclass | 284–496 ns | 19.3–19.5 µs | 9.8–10.8 µs |
| Read of a volatile flag (chosen) | 271–481 ns | 17.2–19.0 µs | 9.5–10.1 µs |
| The same while a long run is counted | 355–706 ns | 27.8–47.2 µs | 18.2–39.4 µs |

We expected the flag to beat the `Thread` subclass. It does not measurably; both are within the
noise of no step. The flag won for other reasons. It works on any thread. And a counter alone is not
enough: a loop around `toUpperCase` of a 1 MB string takes few steps and hours, and string doubling
fills the heap in a few hundred. That needs a watchdog thread for CPU time and allocation anyway, so
the watchdog also raises the flag, for runs that it sees twice 5 ms apart. The price is that long
runs, which are the ones on large values, are about twice as slow.

A whole `evaluate` of `(swap! counter inc)` takes 170–360 ns, with decoding and encoding.

## Choosing the limits

The first defaults were 100 million steps, 750 ms and 512 MiB for every call. Endless loops took
170–1,030 ms to stop, while ordinary work on 4 MiB values took 80–650 ms and up to 199 MB. No single
limit stops the first in 200 ms and passes the second.

Limits now start at 40 million steps, 400 ms and 256 MiB, and rise with the bytes that the call
decodes. Plain endless loops stop after 120–390 ms, and the slowest of the test cases after 460 ms.
A CPU limit of 200 ms was rejected: building a 4 MiB map from nothing takes 160 ms in a cold JVM,
and a spurious refusal is worse than a delay.

## Other decisions

- **Handlers rethrow.** Each handler in shipped code first rethrows an abort. The alternative, a
  counter that stays exhausted, does not cover `StackOverflowError`, and `finally` blocks that
  recurse take exponential time to unwind. Thread bindings are reset after the run instead.
- **One table of guards** serves hinted and reflective calls, so the two cannot disagree.
- **Class initializers.** An abort is postponed while one is on the stack. A stack overflow cannot
  be, so the reachable classes are initialized in the background.
- **Multimethod locks are removed**, since an overflow between `lock` and `try` would leave one held.
  This is a precaution: 40 overflows at different depths did not reproduce a hang.
- **Mutable constants** are compared after the run instead of being refused, so that arrays work as
  lookup tables.
- **Warm-up.** The first bundle took 64 ms to load and 17 ms to run. A sample bundle at start-up
  brings the load to 20–36 ms (83 ms at a load average of 140). The next few take 3–10 ms, and after 200 bundles about 1 ms.

## Wrong guesses

- Skipping the step in Clojure's methods without a virtual call looked safe, but
  `(Collections/max (range Long/MAX_VALUE))` loops in the JDK over such methods. `hasNext` now always
  has a step.
- The isolated loader defined classes without a code source, as bundle loaders do. The codec tells
  Lockstep's classes from an application's by code source, so closures in namespaces named
  `lockstep.*` lost their captured values. Calling every public function of `clojure.core` in the
  sandbox found this, and that `list` could not be shipped.
