package lockstep.value;

/**
 * The first byte of each encoded value. The numbers are part of the wire and disk formats.
 *
 * <p>A value is a tag and its content. Below, {@code n} is a variable-length integer: 7 bits per
 * byte, least significant first. Signed integers use zigzag form, and fixed-width numbers are
 * little-endian.
 *
 * <pre>
 * 0, 1, 2     nil, false, true
 * 3, 4        long, double: a signed integer; 8 bytes
 * 5, 6, 7     Latin-1, UTF-8, UTF-16 string: n, then n bytes or code units
 * 8, 9        keyword, symbol: namespace or nil, name
 * 10          other scalar: index in ScalarType, its content
 * 11          byte array: n, bytes
 * 12          handle: kind (plus 64 for auto-ack), n, name bytes
 * 13          metadata: map, then the value that has it
 * 14, 15      array map, hash map: n, keys and values in iteration order
 * 16, 18      sorted map, sorted set: n, comparator or nil, content in order
 * 17, 19      set, vector: n, elements
 * 20          vector-of: n, elements, element type
 * 21          map entry: key, value
 * 22, 23      list, queue: n, elements
 * 24, 25      sequence, lazy sequence: elements, tag 26
 * 27          record of format 1: type name, whether it overrides toString, n, keys and
 *             values, extension map or nil
 * 28          exception of format 1: n, names of its class and superclasses, message, data,
 *             cause
 * 29          stored comparator: n, bundle and payload
 * 30          array: dimension count, element type, n, elements
 * 31          enum constant: type name, constant name
 * 32          Java collection: kind, comparator if sorted, a constant of its enum if it has
 *             one, n, content
 * 33          Optional: value or nil
 * 34          record: 0 and a descriptor (type name, flags, primitive fields, interfaces), or
 *             1 plus the index of an earlier one; n, keys and values, extension map or nil
 * 35          exception: n, names of its class and superclasses, message, data, n, fields,
 *             cause, n, suppressed exceptions, stack trace
 * 36          repeated object: index among the value's arrays, patterns, exceptions, Java
 *             collections and views
 * 37, 38      before an element, with metadata or nil: the tails from there on are
 *             sequences, or lists
 * 39          Boolean other than the two constants: 0 or 1
 * 40          repeated date: index among the value's dates
 * 41          view of format 3: kind, the collection or array, then offset and size of a
 *             subList, or two bounds of a range: nil, or whether it is inclusive and its key
 * 42 to 63    code, only in calls and bundles: see CodeTags
 * 64 to 127   ASCII keyword of 0 to 63 bytes: its text without the colon
 * 128 to 191  Latin-1 string of 0 to 63 bytes: its text
 * 192 to 255  long from 0 to 63
 * </pre>
 */
final class Tags {
  static final int NIL = 0;
  static final int FALSE = 1;
  static final int TRUE = 2;
  static final int LONG = 3;
  static final int DOUBLE = 4;
  static final int LATIN1_STRING = 5;
  static final int UTF8_STRING = 6;
  static final int UTF16_STRING = 7;
  static final int KEYWORD = 8;
  static final int SYMBOL = 9;
  static final int SCALAR = 10;
  static final int BYTES = 11;
  static final int HANDLE = 12;
  static final int METADATA = 13;
  static final int ARRAY_MAP = 14;
  static final int HASH_MAP = 15;
  static final int SORTED_MAP = 16;
  static final int HASH_SET = 17;
  static final int SORTED_SET = 18;
  static final int VECTOR = 19;
  static final int PRIMITIVE_VECTOR = 20;
  static final int MAP_ENTRY = 21;
  static final int LIST = 22;
  static final int QUEUE = 23;
  static final int SEQ = 24;
  static final int LAZY_SEQ = 25;
  static final int END_OF_SEQ = 26;

  // Only format version 1 wrote these two.
  static final int UNDESCRIBED_RECORD = 27;
  static final int FRAMELESS_EXCEPTION = 28;

  static final int COMPARATOR = 29;
  static final int ARRAY = 30;
  static final int ENUM = 31;
  static final int JAVA_COLLECTION = 32;
  static final int OPTIONAL = 33;
  static final int RECORD = 34;
  static final int EXCEPTION = 35;
  static final int SHARED_OBJECT = 36;

  // These occur only between the elements of a sequence.
  static final int SEQ_TAIL = 37;
  static final int LIST_TAIL = 38;

  /** A Boolean other than the two constants, which Clojure treats as true whatever its value. */
  static final int BOXED_BOOLEAN = 39;

  /**
   * Dates have their own indexes, because format version 2 gave them no {@link #SHARED_OBJECT}
   * index.
   */
  static final int SHARED_DATE = 40;

  /** A view whose source is in the same value. Only format version 3 wrote it. */
  static final int JAVA_VIEW = 41;

  /** Set in the kind byte of a {@link #HANDLE}. */
  static final int AUTO_ACK_FLAG = 0x40;

  /** The tags from here to {@link #SHORT_KEYWORD} occur only in calls and bundles. */
  static final int FIRST_EXTENSION = 42;

  // Each of these starts a range of 64 tags, whose low bits are a length or the value itself.
  static final int SHORT_KEYWORD = 64;
  static final int SHORT_STRING = 128;
  static final int SMALL_LONG = 192;
  static final int MAX_INLINE = 63;

  private Tags() {}
}
