package lockstep.wire;

/**
 * One number versions the protocol and everything that is stored. docs/upgrades.md has the rules
 * for a new version.
 */
public final class FormatVersion {

  /** The versions that this release speaks and writes. The cluster's version selects one. */
  public static final VersionRange SUPPORTED = new VersionRange(4, 4);

  private static final int OLDEST_READABLE = 1;

  private FormatVersion() {}

  /** Returns the name of this release, as in pom.xml. */
  public static String getRelease() {
    return "0.4.0";
  }

  public static boolean isReadable(int version) {
    return version >= OLDEST_READABLE && version <= SUPPORTED.newest();
  }

  /** Returns the error message for {@code subject}, whose {@code version} is not readable. */
  public static String describeUnreadable(String subject, int version) {
    return "%s has format version %d, and this release reads versions %d to %d: use the release that wrote it, or a later one"
        .formatted(subject, version, OLDEST_READABLE, SUPPORTED.newest());
  }
}
