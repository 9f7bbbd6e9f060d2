# Bundle data was decoded before the Vars and static fields that decoding reads

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** A sorted set of three records in a Var had one element, `Quantity.DOZEN.count()` was 0, and an enum lost the transitions that close a cycle.

**Cause.** Decoding ran `compareTo`, `hashCode` and record constructors while other data was still unassigned.

**Fix.** `DataLinker` runs no shipped code until all data is assigned. Sorted collections keep their stored order, a Java record gets a constructor that
only assigns its fields, and `DeferredTables` hashes keys last. Enum constants, multimethods and protocol methods exist before their content is read.
Sorting the data by dependency was rejected, because a class and its constants always form a cycle. `EnumSet` and `EnumMap` are now on the allowlist,
since transitions are usually written with them.

**Tests.** `constants-may-depend-on-other-constants`, and `recordConstantKeepsItsFields` and `enumConstantsReferToEachOther` of `JavaConstantsTest`, failed without the fix.

**Cost.** A constant table with records as keys keeps an array of its entries besides its tree.
