package lockstep.admin;

import java.util.List;
import lockstep.wire.VersionRange;

/**
 * The software of a node and of its clients.
 *
 * @param name such as 0.4.0
 * @param promisedVersion the version that any later release on its data directory must support
 * @param clientCounts ordered by version
 */
public record NodeRelease(
    String name, VersionRange versions, int promisedVersion, List<ClientCount> clientCounts) {
  /** The connections of the clients whose newest version is {@code version}. */
  public record ClientCount(int version, int connectionCount) {}
}
