# A stored comparator ran unchecked in a reading client

**Found** in the manual, which listed it as a limit of the sandbox.

**Symptom.** A lookup or `conj` on a sorted collection that a client had read ran the stored code in the client's own Clojure.
An endless loop hung the thread. `println` printed, and `alter-meta!` changed the client's `#'inc`. A comparator that the
same process had built could use any reflection.

**Cause.** `ClientCodeResolver` verified the bundle and loaded it without instrumentation. The verifier relies on run-time guards
for printing, Vars, reflection and all limits.

**Fix.** The guards, the isolated class loader and the setup of the isolated Clojure moved to the `common` module.
`SandboxedComparator` encodes both elements and runs the comparison there, with the servers' default limits. It answers
class requests as a call does. Instrumenting only the bundle's classes was rejected: `(reduce + (range))` loops inside Clojure.
`inspect` never had the bug: its `CodeResolver` throws instead of loading a comparator.

**Test.** `stored_comparator_test.clj`: `a-client-limits-a-stored-comparator` and
`a-client-refuses-the-side-effects-of-a-stored-comparator` failed without the fix.

**Cost.** The first comparison in a process loads a second copy of Clojure (0.8 to 0.9 s on 8 shared cores), and each comparison copies its
elements: 50,000 insertions of small maps took 1.8 to 3.3 s.
Reading, iterating and the built-in comparators cost nothing more. A comparator that dereferences a handle is now refused
in a client. One from another process may now use unhinted interop.
