package lockstep.environment;

import java.time.Duration;
import lockstep.time.Timeouts;
import lockstep.transport.Address;
import lockstep.wire.VersionRange;

/**
 * The settings of one server.
 *
 * @param clusterName must match the name recorded in the data directory
 * @param replacementDelay time for which a peer must be down before its replicas are rebuilt on
 *     other nodes
 * @param walSegmentBytes size of one preallocated WAL file
 * @param minWalBytes WAL size below which no snapshot is taken to shorten it
 * @param logCacheBytes memory per replica for committed entries that a follower still needs
 * @param maxDirectClients client connections up to which clients send to the leaders directly, and
 *     above which each sends through one gateway
 * @param versions those of this release, unless the simulator runs the node as the previous one
 */
public record NodeOptions(
    String clusterName,
    int nodeId,
    String zone,
    Address listenAddress,
    Timeouts timeouts,
    Duration replacementDelay,
    int walSegmentBytes,
    long minWalBytes,
    int logCacheBytes,
    int maxDirectClients,
    ResourceLimits limits,
    VersionRange versions) {

  public static final Duration DEFAULT_REPLACEMENT_DELAY = Duration.ofMinutes(5);
  public static final int DEFAULT_WAL_SEGMENT_BYTES = 64 << 20;
  public static final long DEFAULT_MIN_WAL_BYTES = 512L << 20;
  public static final int DEFAULT_LOG_CACHE_BYTES = 4 << 20;

  /**
   * Up to this many clients, a connection from each to every leader costs fewer frames than
   * forwarding does. journal/data-path.md has the measurements.
   */
  public static final int DEFAULT_MAX_DIRECT_CLIENTS = 32;
}
