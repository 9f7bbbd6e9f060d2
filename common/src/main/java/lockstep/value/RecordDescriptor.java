package lockstep.value;

import clojure.lang.Keyword;
import java.util.List;

/**
 * What a stored record says about its class, so that a process without the class can tell which
 * operations would need it.
 *
 * @param flags a set of the constants below
 * @param typedKeys the fields whose declared type restricts or converts their values
 * @param interfaceNames the interfaces other than those that every record has
 */
record RecordDescriptor(
    String name, int flags, List<Keyword> typedKeys, List<String> interfaceNames) {
  static final int OVERRIDES_TO_STRING = 1;
  static final int JAVA_RECORD = 2;

  /** The record was stored with {@link Tags#UNDESCRIBED_RECORD}, which omits the two lists. */
  static final int INCOMPLETE = 4;

  static final int HAS_LISTS = 8;

  /**
   * Format versions 1 to 3 lack this flag. Each later Clojure record has it, and a Java record that
   * a {@link RecordChecker} has accepted.
   */
  static final int CHECKED = 16;

  /** A value refers by index to this many of its descriptors, and repeats further ones. */
  static final int MAX_INDEXED_COUNT = 64;

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  RecordDescriptor withFlag(int flag) {
    return new RecordDescriptor(name, flags | flag, typedKeys, interfaceNames);
  }

  /** As {@link #equals}, but ignores {@link #CHECKED}. */
  boolean describesSameClass(RecordDescriptor other) {
    return (flags | CHECKED) == (other.flags | CHECKED)
        && name.equals(other.name)
        && typedKeys.equals(other.typedKeys)
        && interfaceNames.equals(other.interfaceNames);
  }
}
