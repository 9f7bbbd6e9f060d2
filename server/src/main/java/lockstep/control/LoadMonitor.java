package lockstep.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.cluster.NodeCapacity;
import lockstep.cluster.NodeLoad;
import lockstep.cluster.NodeLoad.LoopLoad;
import lockstep.cluster.NodeLoad.ShardLoad;
import lockstep.cluster.SlownessDetector;
import lockstep.metrics.MovingMedian;
import lockstep.peer.PeerDirectory;
import lockstep.replica.ShardLoops;
import lockstep.replica.context.LoopMeter;
import lockstep.replica.context.NodeServices;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures this node's load, keeps the reports of the others, and marks this node as slow if it is
 * one of a slow minority. Runs on the control loop.
 */
final class LoadMonitor {
  private static final double UTILIZATION_SMOOTHING = 0.1;
  private static final NodeLoad UNKNOWN_LOAD =
      new NodeLoad(0, 0, false, 1, List.of(new LoopLoad(0)), List.of(), NodeCapacity.UNKNOWN);
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadMonitor.class);

  private final ShardLoops loops;
  private final PeerDirectory directory;
  private final ResourceMonitor resources;
  private final Consumer<NodeLoad> broadcast;
  private final SlownessDetector detector;
  private final Map<Integer, NodeLoad> loadsByNode = new HashMap<>();
  private final List<ShardLoad> shardLoads = new ArrayList<>();

  /** This loop has almost no work, so its lateness shows pauses of the whole process exactly. */
  private final MovingMedian tickDelays = new MovingMedian(3);

  private final long tickNanos;
  private final int coreCount;
  private long lastTickNanos;
  private long leadingNanos;
  private boolean isColdAndBehind;

  LoadMonitor(
      ShardLoops loops,
      NodeServices services,
      ResourceMonitor resources,
      Consumer<NodeLoad> broadcast,
      long nowNanos) {
    this.loops = loops;
    this.resources = resources;
    this.broadcast = broadcast;
    directory = services.directory();
    detector = new SlownessDetector(services.timeouts(), nowNanos);
    coreCount = services.environment().coreCount();
    lastTickNanos = nowNanos;
    tickNanos = services.timeouts().getControlTickNanos();
    IntStream.range(0, directory.getDescriptor().shardCount())
        .forEach(shard -> shardLoads.add(new ShardLoad(shard, 0, List.of())));
    resources.setPeerCapacities(this::getCapacitiesByNode);
  }

  NodeLoad getLoad(int nodeId) {
    return loadsByNode.getOrDefault(nodeId, UNKNOWN_LOAD);
  }

  Map<Integer, NodeCapacity> getCapacitiesByNode() {
    return loadsByNode.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().capacity()));
  }

  /** Returns the smoothed load of each shard. */
  List<ShardLoad> getShardLoads() {
    return List.copyOf(shardLoads);
  }

  /** A report is sent if {@code isReportDue}, and at once if the node has become slower. */
  void handleTick(long nowNanos, long syncDelayNanos, boolean isLeading, boolean isReportDue) {
    int ownNodeId = directory.getOwnNodeId();
    loadsByNode.keySet().removeIf(nodeId -> !directory.isAlive(nodeId));
    List<LoopMeter.Reading> readings =
        loops.getLoops().stream().map(loop -> loop.getReading()).toList();
    tickDelays.add(nowNanos - lastTickNanos - tickNanos);
    lastTickNanos = nowNanos;
    leadingNanos += isLeading ? tickNanos : 0;
    long delayNanos =
        readings.stream()
            .mapToLong(LoopMeter.Reading::delayNanos)
            .reduce(Math.max(syncDelayNanos, tickDelays.getMedian()), Math::max);
    List<NodeLoad> peers =
        loadsByNode.entrySet().stream()
            .filter(entry -> entry.getKey() != ownNodeId)
            .map(Map.Entry::getValue)
            .toList();
    boolean hasBacklog = loops.getLoops().stream().anyMatch(loop -> loop.hasBacklog(nowNanos));
    detector.update(delayNanos, hasBacklog, peers, nowNanos);
    if (isReportDue || detector.hasChangedSince(getLoad(ownNodeId))) {
      reportLoad(readings);
    }
    setSlow(detector.isSlow(), delayNanos);
    isColdAndBehind =
        getLoad(ownNodeId).isCold()
            && 2 * peers.stream().filter(NodeLoad::isCold).count() < peers.size()
            && hasBacklog;
  }

  /**
   * Returns whether this node is one of a cold minority, and has a backlog. It then returns its
   * shards, and so warms up in turns that are too short to make a task late.
   */
  boolean isColdAndBehind() {
    return isColdAndBehind;
  }

  void handleLoad(int nodeId, NodeLoad load) {
    loadsByNode.put(nodeId, load);
    for (ShardLoad shard : load.shards()) {
      double previous = shardLoads.get(shard.shard()).utilization();
      double weight = previous == 0 ? 1 : UTILIZATION_SMOOTHING;
      shardLoads.set(
          shard.shard(),
          new ShardLoad(
              shard.shard(),
              previous + weight * (shard.utilization() - previous),
              shard.laggingNodeIds()));
    }
  }

  private void reportLoad(List<LoopMeter.Reading> readings) {
    NodeLoad load =
        new NodeLoad(
            leadingNanos,
            detector.getPeakDelayNanos(),
            detector.isSlow(),
            coreCount,
            readings.stream().map(reading -> new LoopLoad(reading.followerUtilization())).toList(),
            loops.getHosts().stream()
                .map(host -> host.getUsage().load())
                .filter(Objects::nonNull)
                .toList(),
            resources.getCapacity());
    handleLoad(directory.getOwnNodeId(), load);
    broadcast.accept(load);
  }

  private void setSlow(boolean isSlow, long delayNanos) {
    if (isSlow && !directory.isSlow()) {
      LOGGER.warn(
          "this node is slow: its work waits {} ms for a CPU or the disk; handing shards over",
          delayNanos / 1_000_000);
    } else if (!isSlow && directory.isSlow()) {
      LOGGER.info("this node is no longer slower than most");
    }
    directory.setSlow(isSlow);
  }
}
