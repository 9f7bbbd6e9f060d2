# A rolling deploy merged record keys and dropped updates

**Replaced.** A record's constructor now [runs once, and a write checks it](../record-constructors.md).

**Found** by a model that wrote none of the code, testing clients.

**Symptom.** Two versions updated one key of a map in turn, and 100 + 10 + 1 gave 101. A version with a coarser `compareTo` deleted elements of a `TreeSet`.

**Cause.** The older version did not find the newer key, and added its own. The newer version converted both to one key, and its table kept one value.

**Fix.** `CollidingKeys` leaves all but one of the equal keys in their stored version, as generic records; array maps are checked too. A set merges
only elements that are the same in every field. A sorted collection keeps keys that compare as equal. A Java primitive narrows if that is exact, so a widened key
is found by both versions. The test also showed that a server did not convert `^long` to `^double` as the client does.

**Open.** The older version still misses a key whose added field has a default other than nil, so the map gets two entries. Rejected:
- Omitting a Clojure zero in keys. Stored validators and comparators would see nil again (k160).
- Refusing the older version's write. It lacks the newer constructor, so it cannot tell a default from another key, and valid programs would be refused.
- Storing null for a Java field that the constructor restores from null. Without any deploy, a reader that lacks the class would see nil, and a later change of the default would change stored keys.
- Marking such fields in the encoding. Every write would run the constructor once for each field of each key, with arguments that the program never passes.

None of these was built.

**Tests.** `keys-that-conversion-makes-equal-keep-their-values`, and in `JavaVersionsTest` `versionsShareAKeyWhoseFieldWasWidened`, `keysThatConversionMakesEqualKeepTheirValues`
and `versionWithACoarserEqualityKeepsAllElements`, failed without the fix. `olderVersionFindsAKeyWhoseAddedFieldHasItsDefault` is expected to fail.

**Cost.** A type check per field of each decoded record, and an identity map of the converted ones.

**Review.** A model that wrote none of the code does not consider the remainder impossible to fix. Its design, not built:
mark defaulted fields, or refuse keys of two versions that agree on their shared fields.
