# A record's constructor runs once, and a write checks it

## Problem

Up to 0.3, decoding ran a Java record's canonical constructor and then undid whatever it had changed: in its fields, through the JDK's
internal `Unsafe`, and in its arguments, through snapshots. Keys that another version made equal were kept apart as generic records. Each fix
found a further case. Four remained: an older version added a second entry for one key, a constructor's copy split a shared collection, a nested
sorted map lost its comparator, and 8,000 records that shared a modified collection took quadratic time.

## Decision

The constructor's result counts, and the writer proves that this is safe. `RecordChecker` decodes the bytes once and compares each constructor's
arguments with the fields that it assigns, then the mutable objects with shallow snapshots. Both sides of each comparison are decoded objects, so most
of them are identical, and the check is linear. A value without Java records pays nothing.

A map or a set is not decoded if the reader's class cannot hold a key, or merges two. Views are no longer linked to their collections.
`CollectionAliases` refuses the values in which that would show.

## Rejected options

| Option | Why not |
|---|---|
| Compare the bytes of a second encoding | `Map.copyOf` and `HashMap` have no specified order |
| Compare the original with its decoded copy | Unordered keys without `equals` cannot be paired, and a record that a call has copied has other collection classes |
| Let the result count for old values too | A stored `"#12"` would be read as `"##12"` with no error. The descriptor has a `CHECKED` flag, and a record without it that would change is read as a generic one |
| Accept an old record if a second run of the constructor changes nothing | A first version did. A constructor that turns `"depot A1"` into `"invalid"` passes that test. It now applies only if the constructor fills an absent or null field. A second version applied it to every record of another version, and changed the same text when an unrelated field was added |
| Run the constructor in calls and bundles too | It can read static fields that the linker has not assigned yet, and the client's check cannot see that. Stored validators also depend on the allocating constructor, so that one stays for code |
| Keep rebuilding a comparator that cannot be stored | It needed a trial construction for each field. A comparator in a static field does the same |

## Keys that earlier releases stored

Refusing to decode left two kinds of old value with no reader: a map that 0.3 had split, which the newer class merges and the older cannot hold, and
a map keyed by a record whose constructor changes it. Such a value is now decoded again, with each map or set of unchecked record keys as an `UnusableTable`:
a placeholder that re-encodes as the stored collection, throws at each access, and supplies its content with plain maps in place of the records. No stored key
reaches a program, so no lookup can miss one. The price is that a program can no longer iterate over such a collection without asking for that content.

| Option | Why not |
|---|---|
| Generic keys in an ordinary hash table | A lookup with an instance misses silently, and an update splits the key again |
| A tree whose comparator throws | `new HashMap<>(map)` and `update-vals` copy the keys into an ordinary table |
| That tree, with keys that throw when they are hashed or compared | This was built first. An array map compares no key when it gets its first entry, and a lookup calls only the `equals` of its argument, so `(get (into {} (take 1 m)) key)` missed with no error. No key object can prevent that |
| A keyword lookup that returns the content | It returns nil for a repaired map, so a second run of the repair would erase the value. The cast to `Supplier` fails instead |
| A placeholder for new values too | They keep the refusal, and Clojure records got the `CHECKED` flag to tell them apart |
| Only the collections at fault | It needs a pass that continues after the failure, to record their offsets. A repair of the value ends the restriction anyway |

## Validators that 0.3 stored

0.3 shipped a record's sorted map without a comparator that could not be stored, and ran the constructor to rebuild it. Without that step, a stored
validator that looked a key up without regard to case accepted values that it had refused. An upgrade note cannot excuse that, so `RebuiltComparators`
keeps the step for those bundles alone. It recognizes them by their record fields, which only 0.3 emitted as not final.

## Limits

A constructor of another version can change a key although no field was added. A sorted collection with a comparator at first trusted the stored order
then, and lost lookups, so the fields of a record in such a key are compared in each decoding.

A constructor that modifies an argument of an unchecked record turns all unchecked records of the value into generic ones, because the snapshots
are compared once, at the end. A record that occurs twice is encoded twice, so one that clones an array is refused there.
