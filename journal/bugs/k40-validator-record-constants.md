# A stored validator or comparator found no record equal to its own

**Found** by a model that wrote none of the code, testing clients and function shipping.

**Symptom.** `#(not (contains? embargoed-zones %))` admitted an embargoed zone, and a sorted set dropped the elements that `swap!` added.

**Cause.** The class of a record without methods is not shipped with its instances, so the stored function held generic records.
The writer's records had the real class, and were converted only if the stored bundle had record classes.

**Fix.** Decoding a call collects the layouts of its generic records (`DecodedCall.genericLayouts`). Conversion makes records of those names generic,
with that layout. Always shipping the class would not have helped the validators that are already stored.

A stored comparator also ignored the dynamic bindings under which its elements were ordered, and then inserted out of order. It now keeps them, as a validator does.

**Tests.** `record_version_test.clj` (`validators-find-records-equal-to-their-own`, `comparators-find-records-equal-to-their-own`) and
`stored_comparator_test.clj` (`a-stored-comparator-keeps-its-bindings`) failed without the fix.

**Cost.** A stored function that holds records gets a copy of each value that it examines.
