/**
 * The codec of stored values. docs/value-format.md has the rules for users, {@link Tags} has the
 * encoding, and {@link ValueCodec} is the entry point. These are the rules for rare cases.
 *
 * <h2>Scalars and collections</h2>
 *
 * <p>Strings keep unpaired surrogates, and the tails of a sequence keep their metadata. A lazy
 * sequence decodes as a realized lazy sequence, and a {@code subvec} of a {@code vector-of} as a
 * {@code vector-of}. A handle keeps auto-ack. Every copy of a hash map or set iterates in the
 * stored order, even if its keys hash by identity ({@link StoredOrderMap}).
 *
 * <p>Two views of one collection are refused even if they are disjoint. A view that format 3 stored
 * together with its source still decodes as a view, but an update is refused until it replaces that
 * view. Each wrapper decodes as a copy of its own, unless the value also holds the collection that
 * it wraps. A wrapper or key set of an {@code IdentityHashMap} is refused, unless no key can be
 * added through it and all keys are enum constants, keywords or classes.
 *
 * <h2>Versions of records</h2>
 *
 * <p>A stored field that the class lacks is dropped if its value is nil, and does not go to the
 * extension map. A primitive field widens, and that of a Java record also narrows if the number
 * stays the same. An unchanged record is not stored in its stored version if a default value used
 * the clock or random numbers. Such a default matches any value in a compare-and-set. A sorted
 * collection is sorted again if its keys are converted to another version, also by their
 * constructor, or if the {@code compareTo} that orders them has changed.
 *
 * <p>A {@link GenericRecord} of a Clojure record has the hash, equality and printed form of the
 * original. It refuses the methods of its interfaces, an overridden {@code toString}, and a value
 * of another type for a primitive field. Without the class, an enum constant is an opaque value
 * that prints its name, and an array is an {@code Object[]}. Both re-encode unchanged, as do an
 * {@code EnumSet}, an {@code EnumMap} and an exception. Decoding throws {@link MissingClassError}
 * if only the {@code equals} of an absent Java record tells two keys apart. A function that casts a
 * record or an enum constant to a class that cannot hold it, or tests for that class, is refused
 * ({@link SubstituteTypes}).
 *
 * <p>A hash map or set that the constructor of a Java record creates has its own order. The records
 * that a function captures, or reads from a static field, are copied field by field, like instances
 * of any other class. One that holds a collection with a lambda as its comparator is refused there
 * too.
 *
 * <h2>Records of formats 1 to 3</h2>
 *
 * <p>A map in which two versions have added an entry for one key decodes as a placeholder ({@link
 * UnusableTable}), and so does one whose keys their constructor would change. In the placeholder's
 * content, each record in a key has its class name in the metadata {@code :lockstep/record-type},
 * and each sequence or array in a key is a vector. A stored range view of such a collection decodes
 * as the list that defines it, such as {@code (subseq keys < bound)}.
 *
 * <p>If a constructor modifies an argument, all such records in the value decode as generic
 * records. A record whose constructor sorts with a lambda is readable, but an update of its value
 * is refused until it replaces that record. A validator or a comparator that format 3 stored keeps
 * working with such a record.
 *
 * <h2>Thrown exceptions</h2>
 *
 * <p>If the data of a thrown exception is a map that exceeds 3 MiB and has more than 256 entries,
 * at most 256 keyword keys remain, and {@code :lockstep/omitted-entry-count} counts the others. If
 * realizing the data exceeds a limit of the call, every entry that still has an unrealized sequence
 * is omitted ({@link ExceptionReportWriter}).
 *
 * <h2>Comparators</h2>
 *
 * <p>Reading and iterating a sorted collection run its comparator only for keys of another record
 * version. The first lookup or insertion verifies and loads it. A comparator that uses record or
 * enum classes has its own copies of them, and copies both elements for each comparison. It sees
 * its caller's dynamic bindings, except those that it has kept, and a server requests a binding
 * that only the comparator reads.
 *
 * <p>In a client a comparator runs with the default limits of the sandbox. A virtual thread waits
 * while a platform thread compares, because the JVM measures only those. A part of an element that
 * cannot be shipped is a placeholder: predicates such as {@code fn?} and {@code seq?} work on it,
 * {@code class} returns that of the placeholder, and any other use is refused.
 */
package lockstep.value;
