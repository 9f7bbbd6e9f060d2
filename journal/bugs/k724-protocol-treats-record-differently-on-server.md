# K724: A protocol selected another extension on the server

- **Found by** a model, as tester.
- **Symptom.** With extensions to `IRecord` and `IPersistentMap`, a record got one locally and the other in `swap!`.
- **Cause.** The first guess, the order in which a class lists its interfaces, was wrong. Clojure tries them in the order of a hash set, so the identity hashes of the classes decide, and the sandbox has other classes.
- **Fix.** The server selects by the order of the shipped table. When the order matters, it asks the client for its own, as it asks for a class. Always sending that order would give each process its own bundles. Stored code cannot ask, and uses the order that it has, which is the same on all servers.
- **Cost.** One round trip for a function whose dispatch is ambiguous. A client of 0.4 answers with the order of the names.
- **Test.** `protocol-selects-the-same-of-two-unrelated-interfaces`.
