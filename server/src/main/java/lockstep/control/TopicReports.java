package lockstep.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import lockstep.cluster.NodeCapacity;
import lockstep.cluster.NodeCapacity.ReplicaSize;
import lockstep.cluster.Route;
import lockstep.memory.EvictionTable.DiskLimit;
import lockstep.peer.ClusterClock;
import lockstep.peer.ControlMessage.TopicReport;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.replica.context.NodeServices;
import lockstep.transport.EventLoop;

/**
 * Makes this node's {@link TopicReport}, and passes those of its peers to the {@link ClusterClock}
 * and the {@link lockstep.memory.EvictionTable}. Runs on the control loop.
 */
final class TopicReports {
  /** A shard counts as lost after this many election timeouts without a live majority. */
  private static final int LOST_TIMEOUT_COUNT = 2;

  private final NodeServices services;
  private final Supplier<TopicBudget.Reading> readings;
  private final Supplier<NodeCapacity> ownCapacity;
  private final EventLoop loop;

  /** For each shard without a live majority, the time at which it counts as lost. */
  private final Map<Integer, Long> lossTimesByShard = new HashMap<>();

  TopicReports(
      NodeServices services,
      Supplier<TopicBudget.Reading> readings,
      Supplier<NodeCapacity> ownCapacity) {
    this.services = services;
    this.readings = readings;
    this.ownCapacity = ownCapacity;
    loop = services.environment().controlLoop();
  }

  TopicReport createReport() {
    TopicBudget.Reading reading = readings.get();
    return new TopicReport(
        loop.currentTimeMillis(),
        reading.budgetBytes(),
        reading.evictionBytes(),
        services.evictions().listOwnOffers(loop.nanoTime()));
  }

  void handleTick() {
    PeerDirectory directory = services.directory();
    List<ClusterClock.Sample> clockSamples = new ArrayList<>();
    List<DiskLimit> limits = new ArrayList<>();
    updateLossTimes();
    addLimit(limits, directory.getOwnNodeId(), readings.get().evictionBytes());
    for (Peer peer : directory.getPeers()) {
      Peer.TopicSample sample = peer.getTopicSample();
      if (sample != null) {
        clockSamples.add(sample.clock());
        addLimit(limits, peer.getNodeId(), sample.report().evictionBytes());
        services
            .evictions()
            .setPeerOffers(peer.getNodeId(), sample.report().offers(), sample.requestedNanos());
      } else {
        addLimit(limits, peer.getNodeId(), inferEvictionBytes(peer));
      }
    }
    services.evictions().setDiskLimits(limits);
    services
        .clock()
        .update(
            clockSamples,
            directory.getPeers().isEmpty(),
            loop.currentTimeMillis(),
            loop.nanoTime());
  }

  /**
   * A peer of version 4 says only that it is over its limit, which is then below the size of its
   * segments. Of two sizes, the larger is not from before or after that pressure.
   */
  private long inferEvictionBytes(Peer peer) {
    List<NodeCapacity> capacities = peer.getPressuredCapacities();
    if (capacities.size() < 2) {
      return Long.MAX_VALUE;
    }
    Set<Integer> shards = listShards(peer.getNodeId());
    long maxBytes = 0;
    for (NodeCapacity capacity : capacities) {
      // A capacity omits the replicas that are not loaded.
      if (!capacity.replicas().stream().map(ReplicaSize::shard).toList().containsAll(shards)) {
        return Long.MAX_VALUE;
      }
      maxBytes =
          Math.max(maxBytes, capacity.replicas().stream().mapToLong(ReplicaSize::topicBytes).sum());
    }
    return maxBytes - 1;
  }

  private void updateLossTimes() {
    long lossTime = loop.nanoTime() + LOST_TIMEOUT_COUNT * services.timeouts().getElectionNanos();
    for (Route route : services.routes().getRoutes()) {
      if (hasLiveMajority(route.membership())) {
        lossTimesByShard.remove(route.shard());
      } else {
        lossTimesByShard.putIfAbsent(route.shard(), lossTime);
      }
    }
  }

  private boolean hasLiveMajority(Membership membership) {
    int liveCount = 0;
    for (Member member : membership.members()) {
      liveCount += member.isVoter() && services.directory().isAlive(member.nodeId()) ? 1 : 0;
    }
    return liveCount >= membership.getQuorumSize();
  }

  private boolean isLost(int shard) {
    Long lossTime = lossTimesByShard.get(shard);
    return lossTime != null && loop.nanoTime() - lossTime >= 0;
  }

  /** A lost shard can evict nothing, so the other shards of the node share what it leaves. */
  private void addLimit(List<DiskLimit> limits, int nodeId, long evictionBytes) {
    if (evictionBytes == Long.MAX_VALUE) {
      return;
    }
    Set<Integer> shards = new HashSet<>(listShards(nodeId));
    long lostBytes = 0;
    if (!lossTimesByShard.isEmpty()) {
      Peer peer = services.directory().findPeer(nodeId);
      for (ReplicaSize size : (peer == null ? ownCapacity.get() : peer.getCapacity()).replicas()) {
        if (isLost(size.shard()) && shards.remove(size.shard())) {
          lostBytes += size.topicBytes();
        }
      }
    }
    limits.add(new DiskLimit(evictionBytes - lostBytes - countUnofferedBytes(shards), shards));
  }

  /**
   * Returns the size of those of {@code shards} whose leaders have version 4, and send no offer.
   */
  private long countUnofferedBytes(Set<Integer> shards) {
    long byteCount = 0;
    for (Peer peer : services.directory().getPeers()) {
      if (peer.getTopicSample() == null) {
        for (ReplicaSize size : peer.getCapacity().replicas()) {
          if (shards.contains(size.shard())
              && services.routes().getRoute(size.shard()).isLedBy(peer.getNodeId())) {
            byteCount += size.topicBytes();
          }
        }
      }
    }
    return byteCount;
  }

  private Set<Integer> listShards(int nodeId) {
    return services.routes().getRoutes().stream()
        .filter(route -> route.membership().findMemberOnNode(nodeId) != null)
        .map(Route::shard)
        .collect(Collectors.toUnmodifiableSet());
  }
}
