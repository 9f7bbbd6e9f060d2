package lockstep.wire;

/** The version of everything that is stored: disk files, snapshots and backups. */
public final class FormatVersion {
  /** The version that this release writes. */
  public static final int CURRENT = 4;

  private static final int OLDEST = 1;

  private FormatVersion() {}

  public static boolean isReadable(int version) {
    return version >= OLDEST && version <= CURRENT;
  }

  /** Returns the error message for {@code subject}, whose {@code version} is not readable. */
  public static String describeUnreadable(String subject, int version) {
    return "%s has format version %d, and this release reads versions %d to %d: use the release that wrote it, or a later one"
        .formatted(subject, version, OLDEST, CURRENT);
  }
}
