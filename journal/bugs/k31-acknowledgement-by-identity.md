# An acknowledgement finished another caller's equal delivery

**Replaced in part.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

Found by a model that wrote none of the code, testing channels and scenarios from public bug reports.
Two handlers held equal tasks. One called `ack!` in a helper, on its task inside a map, in `dosync-async`. That finished the other's delivery,
`consume` then acknowledged its own, and two tasks had one effect. A timed-out handler passed `held?` the same way.

**Cause.** The client looked for delivered objects only among a body's locals and short lists. For any other the server reported a copy, which the client matched by equality,
on a callback thread that did not know the handler.

**Fix.** `DeliveredValues` is a weak identity table of the objects that stand for a held or revoked delivery. The encoder of a transaction marks them at any depth, a server matches a
marked value by identity alone, and reports it by its index. A bundle lists those that Vars and static fields reach. `CallerContext` is captured when the transaction starts.
The object of a failed handler stays revoked too.

Collecting all visited objects and looking them up afterwards was rejected: it needs a second encoding, and misses collections that have moved into a bundle.

**Test.** `identity_test.clj`: `handlers-of-equal-tasks-each-take-effect`, `acknowledgement-finishes-the-object-at-any-depth` and `failed-handler-cannot-use-the-redelivery`. Seen to fail without the fix.

**Cost.** A weak reference for each delivery, and a table lookup for each object in the payload of a transaction. Not measured.
