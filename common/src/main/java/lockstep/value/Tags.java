package lockstep.value;

/** The first byte of each encoded value. The numbers are part of the wire and disk formats. */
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
