package lockstep.peer;

import java.util.List;
import lockstep.cluster.NodeCapacity;
import lockstep.memory.ResourcePressure;
import lockstep.memory.TopicPressure;
import lockstep.transport.Address;
import org.jspecify.annotations.Nullable;

/** What the failure detector knows of another node. The control loop writes; any thread reads. */
public final class Peer {
  /** A {@code report} that was made after {@code requestedNanos}, and the clock in it. */
  public record TopicSample(
      ControlMessage.TopicReport report, ClusterClock.Sample clock, long requestedNanos) {}

  private final int nodeId;
  private final Address address;

  private volatile boolean isAlive;
  private volatile @Nullable Peer relay;
  private volatile List<Integer> livePeerIds = List.of();
  private volatile boolean reachesThisNode;
  private volatile boolean isOneWay;
  private volatile @Nullable Address resolvedAddress;
  private volatile boolean isDegraded;
  private volatile @Nullable ResourcePressure pressure;
  private volatile @Nullable TopicPressure topicPressure;
  private volatile @Nullable TopicSample topicSample;
  private volatile NodeCapacity capacity = NodeCapacity.UNKNOWN;

  /** The last two capacities that have arrived since {@code topicPressure} was last null. */
  private volatile List<NodeCapacity> pressuredCapacities = List.of();

  private volatile long incarnation;
  private volatile long healthySinceNanos;
  private volatile long connectionEpoch;
  private volatile @Nullable Long lastDegradedNanos;

  /** While {@code reachesThisNode} is false, the arrival of the first pong that reported it. */
  private long oneWaySinceNanos;

  Peer(int nodeId, Address address) {
    this.nodeId = nodeId;
    this.address = address;
  }

  public int getNodeId() {
    return nodeId;
  }

  public Address getAddress() {
    return address;
  }

  /** Returns the IP address of the last connection, or null if {@link #getAddress} is that. */
  public @Nullable Address getResolvedAddress() {
    return resolvedAddress;
  }

  void setIpAddress(String ipAddress) {
    resolvedAddress =
        ipAddress.isEmpty() || ipAddress.equals(address.host())
            ? null
            : new Address(ipAddress, address.port());
  }

  /** Returns whether the peer's own connection to this node works. Valid while it is alive. */
  public boolean reachesThisNode() {
    return reachesThisNode;
  }

  /** Returns whether the peer is alive, and has failed to connect to this node in due time. */
  public boolean isOneWay() {
    return isAlive && isOneWay;
  }

  /** Returns whether the peer is alive, and says that its disk has stalled or it is stopping. */
  public boolean isDegraded() {
    return isAlive && isDegraded;
  }

  public boolean isAlive() {
    return isAlive;
  }

  /** Returns whether the peer is alive, and this node's own link to it works. */
  public boolean isAliveDirectly() {
    return isAlive && relay == null;
  }

  /** Returns the node through which the peer last answered, or null if it did so directly. */
  @Nullable Peer getRelay() {
    return relay;
  }

  void setRelay(@Nullable Peer newRelay) {
    relay = newRelay;
  }

  /** Returns whether the peer's last ping listed {@code otherNodeId} as alive. */
  boolean reachesNode(int otherNodeId) {
    return livePeerIds.contains(otherNodeId);
  }

  void setLivePeerIds(List<Integer> nodeIds) {
    livePeerIds = nodeIds;
  }

  /** Returns what the peer lacks, or null if it lacks nothing or is down. */
  public @Nullable ResourcePressure getResourcePressure() {
    return isAlive ? pressure : null;
  }

  @Nullable TopicPressure getTopicPressure() {
    return isAlive ? topicPressure : null;
  }

  /** Returns null if the peer is down, or its release sends no report. */
  public @Nullable TopicSample getTopicSample() {
    return isAlive ? topicSample : null;
  }

  void setTopicSample(@Nullable TopicSample sample) {
    topicSample = sample;
  }

  /** Returns the last capacity that the peer has reported, or none if it is down. */
  public NodeCapacity getCapacity() {
    return isAlive ? capacity : NodeCapacity.UNKNOWN;
  }

  /** Returns up to two capacities, during and since which the peer's topics had pressure. */
  public List<NodeCapacity> getPressuredCapacities() {
    return isAlive ? pressuredCapacities : List.of();
  }

  void recordCapacity(NodeCapacity reported) {
    if (getTopicPressure() != null) {
      pressuredCapacities =
          pressuredCapacities.isEmpty() ? List.of(reported) : List.of(capacity, reported);
    }
    capacity = reported;
  }

  /** Returns the incarnation of the peer's data directory. Valid while the peer is alive. */
  public long getIncarnation() {
    return incarnation;
  }

  /** Returns whether the peer has been alive and fit to lead for {@code durationNanos}. */
  public boolean isHealthyFor(long durationNanos, long nowNanos) {
    return isAlive
        && !isDegraded
        && reachesThisNode
        && nowNanos - healthySinceNanos >= durationNanos;
  }

  /**
   * Returns whether the peer has reported a stalled disk or a stop in the last {@code
   * durationNanos}.
   */
  public boolean wasDegradedWithin(long durationNanos, long nowNanos) {
    Long degradedNanos = lastDegradedNanos;
    return degradedNanos != null && nowNanos - degradedNanos < durationNanos;
  }

  /** Returns a number that increases when all connections to the peer should be reopened. */
  public long getConnectionEpoch() {
    return connectionEpoch;
  }

  void setConnectionEpoch(long epoch) {
    connectionEpoch = epoch;
  }

  /** {@code connectTimeoutNanos} is the time that the peer has to connect to this node. */
  void markAlive(ControlMessage.Pong pong, long connectTimeoutNanos, long nowNanos) {
    if (!isAlive || isDegraded) {
      healthySinceNanos = nowNanos;
    }
    incarnation = pong.incarnation();
    isDegraded = pong.isDegraded();
    if (pong.isDegraded()) {
      lastDegradedNanos = nowNanos;
    }
    pressure = pong.pressure();
    topicPressure = pong.topicPressure();
    if (!isAlive || topicPressure == null) {
      pressuredCapacities = List.of();
    }
    if (!isAlive || reachesThisNode) {
      oneWaySinceNanos = nowNanos;
    }
    reachesThisNode = pong.isCallerAlive();
    isOneWay = !reachesThisNode && nowNanos - oneWaySinceNanos >= connectTimeoutNanos;
    isAlive = true;
  }

  void markFailed() {
    capacity = NodeCapacity.UNKNOWN;
    isAlive = false;
  }
}
