# An older constructor rewrote records that an update left unchanged

**Found by** a model, as a tester of real processes.

**Symptom.** Two versions of a Java record had the same fields, and rounded to 2 and 4 digits. When the first added a key to the map, the second's 0.0049 became 0.

**Cause.** A run retained the stored version only if a field was added, omitted, filled or of another type.

**Fix.** It compares each field with its stored value. A constructor that reads the clock prevents retention only if it also fills a field. Still open: a constructor that modifies its argument in place or only loses the order of a set or a map, and keys under a custom comparator, which are stored in the version that ordered them.

**Cost.** A run compares the fields of each decoded Java record. Clients and the check of a write now skip the comparison. Neither was measured.

**Test.** `JavaVersionsTest.updateKeepsAFieldThatItsConstructorWouldChange` failed without the fix.
