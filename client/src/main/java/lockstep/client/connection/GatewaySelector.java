package lockstep.client.connection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import lockstep.protocol.NodeAddress;
import lockstep.protocol.ServerMessage.GatewayStatus;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server that forwards a client's messages, and a standby. Each client ranks the nodes
 * at random, which spreads clients evenly. A node that has failed or is new ranks last for a random
 * delay, so clients come to it gradually.
 */
final class GatewaySelector {
  private static final int MIN_DELAY_TICKS = 10 * ConnectionPool.TICKS_PER_HEARTBEAT;
  private static final int MAX_DELAY_TICKS = 40 * ConnectionPool.TICKS_PER_HEARTBEAT;

  /** The delay of a new standby, as a fraction of the client's random delay: 1 to 4 s. */
  private static final int STANDBY_DELAY_DIVISOR = 10;

  /** The gateway and the standby. */
  private static final int PREFERRED_COUNT = 2;

  private static final class Candidate {
    final int nodeId;
    final long randomKey;
    String zone = "";

    /** The order of {@link #randomKey}, changed so that neighbours are in different zones. */
    int rank;

    long eligibleTick;

    Candidate(int nodeId, long randomKey) {
      this.nodeId = nodeId;
      this.randomKey = randomKey;
    }
  }

  private final RandomGenerator random;
  private final IntFunction<@Nullable ServerConnection> findConnection;
  private final int delayTicks;

  /** In order of preference, as of the last {@link #refresh}. */
  private final List<Candidate> candidates = new ArrayList<>();

  /** From the latest status of a server that reaches a majority; null before the first. */
  private @Nullable List<Integer> liveNodeIds;

  private @Nullable ServerConnection gateway;
  private long tickCount;

  /** No standby is connected before this tick, so that TLS handshakes do not delay a failover. */
  private long standbyTick;

  GatewaySelector(RandomGenerator random, IntFunction<@Nullable ServerConnection> findConnection) {
    this.random = random;
    this.findConnection = findConnection;
    delayTicks = random.nextInt(MIN_DELAY_TICKS, MAX_DELAY_TICKS);
  }

  /** Returns null only if no server is connected. */
  @Nullable ServerConnection getGateway() {
    return gateway;
  }

  boolean hasUsableGateway() {
    return isUsable(gateway);
  }

  boolean isUsable(@Nullable ServerConnection connection) {
    return connection != null
        && !connection.isSuspect()
        && connection.getStatus().isAvailable()
        && isLive(connection.getNodeId());
  }

  /** Returns whether the client should stay connected to {@code nodeId}. */
  boolean needsNode(int nodeId) {
    if (tickCount < standbyTick && hasUsableGateway() && findConnection.apply(nodeId) == null) {
      return false;
    }
    return (gateway != null && gateway.getNodeId() == nodeId)
        || candidates.stream().limit(PREFERRED_COUNT).anyMatch(node -> node.nodeId == nodeId);
  }

  void setNodes(List<NodeAddress> nodes) {
    boolean isFirstView = candidates.isEmpty();
    candidates.removeIf(
        candidate -> nodes.stream().noneMatch(node -> node.nodeId() == candidate.nodeId));
    for (NodeAddress node : nodes) {
      Candidate candidate = findCandidate(node.nodeId());
      if (candidate == null) {
        candidate = new Candidate(node.nodeId(), random.nextLong());
        candidate.eligibleTick = isFirstView ? 0 : tickCount + delayTicks;
        candidates.add(candidate);
      }
      candidate.zone = node.zone();
    }
    assignRanks();
  }

  private @Nullable Candidate findCandidate(int nodeId) {
    return candidates.stream().filter(node -> node.nodeId == nodeId).findFirst().orElse(null);
  }

  /** The loss of a zone must not take the standby along with the gateway. */
  private void assignRanks() {
    List<Candidate> remaining = new ArrayList<>(candidates);
    remaining.sort(Comparator.comparingLong(node -> node.randomKey));
    String previousZone = null;
    for (int rank = 0; !remaining.isEmpty(); rank++) {
      int index = 0;
      while (index < remaining.size() && remaining.get(index).zone.equals(previousZone)) {
        index++;
      }
      Candidate next = remaining.remove(index % remaining.size());
      next.rank = rank;
      previousZone = next.zone;
    }
  }

  void handleStatus(GatewayStatus status) {
    if (status.isAvailable()) {
      liveNodeIds = status.liveNodeIds();
    }
  }

  /** Reports that a connection to {@code nodeId} has failed. */
  void postpone(int nodeId) {
    Candidate candidate = findCandidate(nodeId);
    if (candidate != null) {
      postpone(candidate);
    }
  }

  private void postpone(Candidate candidate) {
    if (candidate.eligibleTick <= tickCount) {
      standbyTick = tickCount + delayTicks / STANDBY_DELAY_DIVISOR;
    }
    candidate.eligibleTick = tickCount + delayTicks;
  }

  void handleTick() {
    tickCount++;
  }

  /** Chooses again, after any change of a connection or a status. */
  void refresh() {
    for (Candidate candidate : candidates) {
      ServerConnection connection = findConnection.apply(candidate.nodeId);
      if (connection == null ? !isLive(candidate.nodeId) : !isUsable(connection)) {
        postpone(candidate);
      }
    }
    candidates.sort(
        Comparator.<Candidate>comparingLong(node -> Math.max(node.eligibleTick, tickCount))
            .thenComparingInt(node -> node.rank));
    // Among equally unusable servers it keeps the gateway, because a change resends every request.
    gateway =
        candidates.stream()
            .map(candidate -> findConnection.apply(candidate.nodeId))
            .filter(Objects::nonNull)
            .min(Comparator.comparingInt(this::rateConnection))
            .orElse(null);
  }

  /** Lower is better. */
  private int rateConnection(ServerConnection connection) {
    if (isUsable(connection)) {
      return 0;
    }
    return (connection.isSuspect() ? 3 : 1) + (connection.equals(gateway) ? 0 : 1);
  }

  private boolean isLive(int nodeId) {
    return liveNodeIds == null || liveNodeIds.contains(nodeId);
  }
}
