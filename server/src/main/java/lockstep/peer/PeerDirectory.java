package lockstep.peer;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.memory.ResourcePressure;
import lockstep.memory.TopicPressure;
import lockstep.transport.Address;
import lockstep.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/** This node and the others of its cluster. The control loop writes; any thread reads. */
public final class PeerDirectory {
  private final String clusterName;
  private final int newestVersion;
  private final PeerHello.Boot boot;
  private final Map<Integer, Long> lastLongCallNanosByNode = new ConcurrentHashMap<>();

  private volatile ClusterDescriptor descriptor;
  private volatile Map<Integer, Peer> peers = Map.of();
  private volatile boolean isDegraded;
  private volatile boolean isStopRequested;
  private volatile boolean isStopping;
  private volatile boolean isSlow;
  private volatile boolean isNeededByColdPeer;

  private volatile @Nullable ResourcePressure pressure;
  private volatile @Nullable TopicPressure topicPressure;

  public PeerDirectory(
      String clusterName, int newestVersion, PeerHello.Boot boot, ClusterDescriptor descriptor) {
    this.newestVersion = newestVersion;
    this.clusterName = clusterName;
    this.boot = boot;
    this.descriptor = descriptor;
    setDescriptor(descriptor);
  }

  public int getOwnNodeId() {
    return boot.nodeId();
  }

  public long getOwnIncarnation() {
    return boot.incarnation();
  }

  /** Returns whether this process created its data directory, which rules out a rollback. */
  public boolean isFirstBoot() {
    return boot.bootCounter() == 1;
  }

  public ClusterDescriptor getDescriptor() {
    return descriptor;
  }

  /** Returns the versions in which this node can talk to a peer. */
  public VersionRange getPeerVersions() {
    return new VersionRange(descriptor.version(), newestVersion);
  }

  /** Replaces the descriptor. Peers whose address is unchanged keep their state. */
  public void setDescriptor(ClusterDescriptor newDescriptor) {
    Map<Integer, Peer> newPeers = new TreeMap<>();
    for (NodeDescriptor node : newDescriptor.getCurrentNodes()) {
      Peer known = peers.get(node.nodeId());
      if (known != null && known.getAddress().equals(node.address())) {
        newPeers.put(node.nodeId(), known);
      } else if (node.nodeId() != getOwnNodeId()) {
        newPeers.put(node.nodeId(), new Peer(node.nodeId(), node.address()));
      }
    }
    peers = Collections.unmodifiableMap(newPeers);
    descriptor = newDescriptor;
  }

  /** Returns the other nodes, ordered by id. */
  public Collection<Peer> getPeers() {
    return peers.values();
  }

  public @Nullable Peer findPeer(int nodeId) {
    return peers.get(nodeId);
  }

  /** Returns the IP address at which a live peer's host name answers, or null. */
  public @Nullable Address findResolvedAddress(int nodeId) {
    Peer peer = findPeer(nodeId);
    return peer == null || !peer.isAlive() ? null : peer.getResolvedAddress();
  }

  public boolean isAlive(int nodeId) {
    Peer peer = findPeer(nodeId);
    return peer == null ? nodeId == getOwnNodeId() : peer.isAlive();
  }

  public void recordLongCall(int nodeId, long nowNanos) {
    lastLongCallNanosByNode.put(nodeId, nowNanos);
  }

  /** Returns whether a long call has blocked a loop of {@code nodeId} after {@code startNanos}. */
  public boolean hasRunLongCallSince(int nodeId, long startNanos) {
    Long callNanos = lastLongCallNanosByNode.get(nodeId);
    return callNanos != null && callNanos - startNanos > 0;
  }

  /**
   * Returns whether this node should lead no shard, because its disk has stalled or it is stopping.
   */
  public boolean isDegraded() {
    return isDegraded || isStopping;
  }

  /** As {@link #isDegraded()}, for this node or a live peer. */
  public boolean isDegraded(int nodeId) {
    Peer peer = findPeer(nodeId);
    return peer == null ? nodeId == getOwnNodeId() && isDegraded() : peer.isDegraded();
  }

  /** Returns whether this node is so much slower than most that it should serve no client. */
  public boolean isSlow() {
    return isSlow;
  }

  public void setSlow(boolean slow) {
    isSlow = slow;
  }

  /** Returns whether this node's shards are too busy for a peer that is still warming up. */
  public boolean isNeededByColdPeer() {
    return isNeededByColdPeer;
  }

  public void setNeededByColdPeer(boolean needed) {
    isNeededByColdPeer = needed;
  }

  /** Returns whether this node was asked to stop. It serves as before until {@link #isStopping}. */
  public boolean isStopRequested() {
    return isStopRequested;
  }

  /** Thread-safe. */
  public void markStopRequested() {
    isStopRequested = true;
  }

  public boolean isStopping() {
    return isStopping;
  }

  /** Makes this node hand its shards over, and accept no leadership again. Thread-safe. */
  public void markStopping() {
    isStopping = true;
  }

  public void setDegraded(boolean degraded) {
    isDegraded = degraded;
  }

  /** Returns what this node lacks, or null. */
  public @Nullable ResourcePressure getResourcePressure() {
    return pressure;
  }

  public void setResourcePressure(@Nullable ResourcePressure newPressure) {
    pressure = newPressure;
  }

  public @Nullable TopicPressure getTopicPressure() {
    return topicPressure;
  }

  public void setTopicPressure(@Nullable TopicPressure newPressure) {
    topicPressure = newPressure;
  }

  /** Returns the pressure on the topics of this node and of each live peer that has any. */
  public List<TopicPressure> findTopicPressures() {
    return Stream.concat(
            Stream.ofNullable(topicPressure), getPeers().stream().map(Peer::getTopicPressure))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the resource pressure of this node and of each live peer that has any. */
  public List<ResourcePressure> findResourcePressures() {
    return Stream.concat(
            Stream.ofNullable(pressure), getPeers().stream().map(Peer::getResourcePressure))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns a node that reaches {@code target}, or null. Successive attempts try all of them. */
  @Nullable Peer selectRelay(Peer target, int attemptCount) {
    List<Peer> relays =
        getPeers().stream()
            .filter(other -> other.isAliveDirectly() && other.reachesNode(target.getNodeId()))
            .toList();
    // Pairs of nodes start with different relays.
    int index = getOwnNodeId() + target.getNodeId() + attemptCount;
    return relays.isEmpty() ? null : relays.get(Math.floorMod(index, relays.size()));
  }

  /**
   * Returns whether {@code peer} is still in the cluster, and still has {@code connectionEpoch}.
   */
  boolean isCurrent(Peer peer, long connectionEpoch) {
    return connectionEpoch == peer.getConnectionEpoch() && peer.equals(findPeer(peer.getNodeId()));
  }

  List<Integer> listLivePeerIds() {
    return getPeers().stream().filter(Peer::isAlive).map(Peer::getNodeId).toList();
  }

  PeerHello createHello(int targetNodeId) {
    return new PeerHello(
        clusterName, getPeerVersions(), descriptor, targetNodeId, boot, PeerHello.Path.DIRECT);
  }
}
