package lockstep.wire;

/**
 * One number versions the protocol and everything that is stored.
 *
 * <p>In a handshake each side has a range of versions, and the ranges must overlap. A node's range
 * for peers starts at the cluster's version, and its range for clients ends there.
 *
 * <p>To add a version, set {@link #SUPPORTED} to the last released version and the new one. Delete
 * the code that speaks the version before those, but keep the code that reads its stored data.
 * Never change the tag, the components or the meaning of a released record, nor the order of an
 * enum. Add a record with a new tag, and use it only where its reader is known to have it:
 *
 * <ul>
 *   <li>A log command, a rule for applying one, or a message between shards: once {@code
 *       state.version} has reached the version. A leader that receives such a message first calls
 *       {@code raiseVersion}, because the message proves that the cluster has it.
 *   <li>A snapshot field: the same, both to write and to read it.
 *   <li>A message between nodes: once {@code ClusterDescriptor.version} has reached it. One that
 *       nobody stores or forwards: also if the handshake of its connection offered the version.
 *   <li>A request of a client or an administrator: once the server has said that the cluster has
 *       reached it. The receiver may be a server of the previous release.
 *   <li>A message to a client: if it answers a new request, or the client's handshake offered the
 *       version.
 *   <li>The layout of a file: if the release's oldest version has it. So one release learns to read
 *       a layout, and the next writes it.
 * </ul>
 *
 * <p>{@code NextRelease}, in the tests of the harness, adds a message, a log command and a snapshot
 * field as an example. When a release supports two versions, the simulator starts each cluster with
 * the older one, and most seeds upgrade, roll back and finalize under faults. {@code
 * UpgradeSimulationTest} does that with {@code NextRelease}, and {@code UpgradeProcessTest} with
 * real processes.
 */
public final class FormatVersion {

  /** The version of release 0.5. Each record or rule that 0.4 lacks is used from it on. */
  public static final int VERSION_5 = 5;

  /** The versions that this release speaks and writes. The cluster's version selects one. */
  public static final VersionRange SUPPORTED = new VersionRange(4, 5);

  private static final int OLDEST_READABLE = 1;

  private FormatVersion() {}

  /** Returns the name of this release, as in pom.xml. */
  public static String getRelease() {
    return "0.5.0";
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
