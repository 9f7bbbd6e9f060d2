# An object that two Vars or static fields refer to became two objects

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** `SURCHARGES.getOrDefault(Tariff.EXPRESS, 0L)` missed, and a wrong price committed. Two instances of a class without fields became one.

**Cause.** Each Var root, each static field and the payload numbered its objects separately.

**Fix.** The first occurrence in a bundle encodes an object, and the others refer to its `ObjectLocation`. A payload is written before its bundle
is known, so it is written again if the two share an object. A class request rebuilds the bundle, and the payload's references are then patched in place.
Making each captured constant a root of the bundle was rejected: a table of 10,000 tariffs would give 10,000 bundles.

**Tests.** `shipped_constant_test.clj` (40 generated object graphs, all of which failed without the fix) and `JavaConstantsTest.constantIsOneObject`.

**Cost.** A call looks up each of its closures and records in an identity table, and is encoded twice if it captures one of its own constants.
