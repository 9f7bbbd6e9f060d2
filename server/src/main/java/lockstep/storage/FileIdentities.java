package lockstep.storage;

import java.io.IOException;

/** Compares tokens of {@link Disk#getFileIdentity}. */
final class FileIdentities {
  /**
   * Precedes the part of a token that only some JDKs and kernels report. An upgrade that adds or
   * removes that part must not make every file look like a copy.
   */
  static final char OPTIONAL_PART_SEPARATOR = '@';

  /** Matches every recorded identity. */
  static final String ANY_IDENTITY = "*";

  private FileIdentities() {}

  /** Throws unless the file {@code name} is the one whose identity was {@code recordedIdentity}. */
  static void requireOriginal(Disk disk, String name, String recordedIdentity) throws IOException {
    String identity = disk.getFileIdentity(name);
    if (!identity.equals(ANY_IDENTITY) && !isSameFile(identity, recordedIdentity)) {
      throw new DamagedStorageException(
          name
              + " is a copy, not the file that this node wrote (identity "
              + identity
              + ", expected "
              + recordedIdentity
              + ")");
    }
  }

  static boolean isSameFile(String first, String second) {
    return first.equals(second)
        || first.startsWith(second + OPTIONAL_PART_SEPARATOR)
        || second.startsWith(first + OPTIONAL_PART_SEPARATOR);
  }
}
