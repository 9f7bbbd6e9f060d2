package lockstep.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import lockstep.cluster.CapacityTracker;
import lockstep.cluster.NodeCapacity;
import lockstep.cluster.NodeCapacity.ReplicaSize;
import lockstep.cluster.Route;
import lockstep.environment.NodeOptions;
import lockstep.environment.ResourceLimits;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.memory.ResourcePressure;
import lockstep.replica.ShardHost;
import lockstep.replica.ShardLoops;
import lockstep.replica.ShardUsage;
import lockstep.replica.context.NodeServices;
import lockstep.resource.DiskThresholds;
import lockstep.resource.ResourceLevel;
import lockstep.resource.ResourceStatus;
import lockstep.storage.WriteAheadLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the node's disk and heap, and derives its {@link ResourceLevel}. It publishes the level
 * to the peers, and each sample to {@code WriteAdmission}. Runs on the control loop.
 */
public final class ResourceMonitor {
  /** Per tick, the log may grow by this fraction of the remaining heap, or by the minimum. */
  private static final int GROWTH_DIVISOR = 16;

  /** A stalled disk may hold back this fraction of the state's memory in unsynced records. */
  private static final int UNSYNCED_DIVISOR = 32;

  /** Compaction never frees the current segment, or the one that is kept for reuse. */
  private static final long MIN_WAL_SEGMENT_COUNT = 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(ResourceMonitor.class);

  private final ShardLoops loops;
  private final NodeServices services;
  private final WriteAheadLog wal;
  private final ResourceLimits limits;
  private final DiskThresholds thresholds;
  private final long minWalBytes;
  private final MemoryAccount state;
  private final TopicBudget topicBudget;
  private ResourceLevel diskLevel = ResourceLevel.NORMAL;
  private ResourceLevel heapLevel = ResourceLevel.NORMAL;
  private long lastSyncedPosition;
  private Supplier<Map<Integer, NodeCapacity>> peerCapacities = Map::of;

  ResourceMonitor(ShardLoops loops, NodeServices services) {
    this.loops = loops;
    this.services = services;
    wal = services.wal();
    limits = services.options().limits();
    thresholds = services.admission().getThresholds();
    minWalBytes = MIN_WAL_SEGMENT_COUNT * services.options().walSegmentBytes();
    state = services.memory().openAccount(MemoryBudget.Use.STATE);
    topicBudget = new TopicBudget(loops, services);
  }

  /** Returns the free space that checkpoints and the shortest WAL need, besides the reserve. */
  public static long computeWorkingBytes(long maxSnapshotBytes, NodeOptions options) {
    return CapacityTracker.MAX_CONCURRENT_CHECKPOINTS * maxSnapshotBytes
        + MIN_WAL_SEGMENT_COUNT * options.walSegmentBytes();
  }

  /** Sets the source of the last reports of the live nodes, by node id. */
  void setPeerCapacities(Supplier<Map<Integer, NodeCapacity>> source) {
    peerCapacities = source;
  }

  NodeCapacity getCapacity() {
    List<ReplicaSize> sizes = new ArrayList<>();
    for (ShardHost host : loops.getHosts()) {
      ShardUsage usage = host.getUsage();
      if (usage.stateHeapBytes() > 0) {
        sizes.add(
            new ReplicaSize(
                host.getShard(),
                usage.stateHeapBytes(),
                usage.stateBytes(),
                usage.segments().retained().fileBytes()));
      }
    }
    return new NodeCapacity(
        limits.maxStateBytes(),
        services.memory().getStateCeilingBytes(),
        getReplicaDiskBytes(),
        sizes);
  }

  /** Returns the space that further replicas may use without lasting pressure. Thread-safe. */
  public long getReplicaDiskBytes() {
    long reclaimableBytes =
        Math.max(0, wal.getEndPosition() - wal.getStartPosition() - minWalBytes);
    return services.admission().getStatus().spareDiskBytes()
        + reclaimableBytes
        - thresholds.resumeMarginBytes();
  }

  /** Thread-safe. */
  public long getStateHeapBytes() {
    return state.getBytes();
  }

  /** Thread-safe. */
  public TopicBudget.Reading getTopicReading() {
    return topicBudget.getReading();
  }

  void handleTick() {
    long syncedPosition = wal.getSyncedPosition();
    long unsyncedBytes = wal.getEndPosition() - syncedPosition;
    boolean isLogStalled =
        syncedPosition == lastSyncedPosition
            && unsyncedBytes > limits.maxStateBytes() / UNSYNCED_DIVISOR;
    lastSyncedPosition = syncedPosition;
    // A record that awaits a sync is in a buffer, and more are likely to be on their way.
    long heapBytes = 2 * unsyncedBytes;
    long stateBytes = 0;
    long largestShardBytes = 0;
    for (ShardHost host : loops.getHosts()) {
      ShardUsage usage = host.getUsage();
      heapBytes += usage.heapBytes();
      stateBytes += usage.stateBytes();
      largestShardBytes = Math.max(largestShardBytes, usage.stateBytes());
    }
    long freeBytes = services.environment().freeDiskBytes().getAsLong();
    long usableBytes = freeBytes - computeWorkingBytes(largestShardBytes, services.options());
    state.setBytes(heapBytes);
    diskLevel = computeDiskLevel(usableBytes, stateBytes);
    heapLevel = computeHeapLevel(heapBytes);
    publishLevel(freeBytes);
    long growthBytes =
        Math.max(
            services.memory().getQueueLimits().minGrowthBytes(),
            (limits.maxStateBytes() - heapBytes) / GROWTH_DIVISOR);
    ResourceStatus sample =
        new ResourceStatus(
            diskLevel,
            services.environment().fileSystemFreeBytes().getAsLong(),
            usableBytes - thresholds.reserveBytes(),
            /* isHeapLow= */ heapBytes > limits.maxStateBytes() / 4 * 3,
            isLogStalled,
            wal.getEndPosition() + growthBytes,
            findPressuresByShard(),
            services.memory().getLoadableBytes() < 0 ? findExcessShards() : List.of());
    services.admission().handleSample(sample);
    topicBudget.handleSample(sample.spareDiskBytes());
  }

  /** Pressure ends only with a margin, so that it does not start again with the next write. */
  private ResourceLevel computeDiskLevel(long usableBytes, long stateBytes) {
    if (usableBytes < thresholds.criticalBytes()) {
      return ResourceLevel.CRITICAL;
    }
    // Deletions can free no more than the state.
    long marginBytes =
        diskLevel == ResourceLevel.NORMAL
            ? 0
            : Math.min(thresholds.resumeMarginBytes(), stateBytes);
    return usableBytes < thresholds.reserveBytes() + marginBytes
        ? ResourceLevel.REFUSING_GROWTH
        : ResourceLevel.NORMAL;
  }

  private ResourceLevel computeHeapLevel(long heapBytes) {
    if (limits.isStateCritical(heapBytes)) {
      return ResourceLevel.CRITICAL;
    }
    double ratio = heapLevel == ResourceLevel.NORMAL ? 1 : CapacityTracker.RESUME_FILL_RATIO;
    return heapBytes > ratio * limits.maxStateBytes()
        ? ResourceLevel.REFUSING_GROWTH
        : ResourceLevel.NORMAL;
  }

  private void publishLevel(long freeBytes) {
    int nodeId = services.directory().getOwnNodeId();
    ResourceLevel level = diskLevel.compareTo(heapLevel) > 0 ? diskLevel : heapLevel;
    ResourcePressure.Resource resource =
        diskLevel == ResourceLevel.NORMAL
            ? ResourcePressure.Resource.HEAP
            : ResourcePressure.Resource.DISK;
    ResourcePressure pressure =
        level == ResourceLevel.NORMAL
            ? null
            : new ResourcePressure(nodeId, resource, level == ResourceLevel.CRITICAL);
    if (Objects.equals(pressure, services.directory().getResourcePressure())) {
      return;
    }
    services.directory().setResourcePressure(pressure);
    if (pressure == null) {
      LOGGER.info("node {} accepts all writes again", nodeId);
    } else {
      LOGGER.warn(
          "node {} is {} and refuses writes that add data: {} MiB of disk are free (disk-reserve is {} MiB), and the state takes {} MiB (max-state-size is {} MiB)",
          nodeId,
          pressure.describeResource(),
          freeBytes >> 20,
          thresholds.reserveBytes() >> 20,
          state.getBytes() >> 20,
          limits.maxStateBytes() >> 20);
    }
  }

  private Map<Integer, ResourcePressure> findPressuresByShard() {
    Map<Integer, ResourcePressure> pressures = new HashMap<>();
    for (ResourcePressure pressure : services.directory().findResourcePressures()) {
      for (Route route : services.routes().getRoutes()) {
        if (route.membership().findMemberOnNode(pressure.nodeId()) != null) {
          pressures.merge(route.shard(), pressure, ResourcePressure::combineWith);
        }
      }
    }
    return pressures;
  }

  private List<Integer> findExcessShards() {
    return new UnloadPlanner(
            services.directory().getOwnNodeId(),
            services.directory().getDescriptor().replicaCount(),
            getCapacity(),
            peerCapacities.get())
        .findExcessShards(services.routes().getRoutes());
  }
}
