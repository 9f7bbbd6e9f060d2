# A stored comparator got a wrong result from a type test

**Found** by a model that wrote none of the code, testing clients.

**Symptom and cause.** `fn?` was false for a function that cannot be shipped, because one placeholder class stood for every local object. The order was wrong.

**Fix.** A placeholder's name has digests of the original's types. It implements those that Clojure's predicates test for, and any other `instance?` whose result
would differ is refused. `class` still returns the placeholder's class, because the sandbox lacks the original's.

**Test.** `a-type-test-of-a-local-object-is-right-or-refused` failed without the fix.

**Cost.** A check per `instanceof` in a comparator that a client runs. None on servers.
