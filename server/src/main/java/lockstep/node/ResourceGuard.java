package lockstep.node;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lockstep.cluster.CapacityTracker;
import lockstep.cluster.NodeCapacity;
import lockstep.cluster.NodeCapacity.ReplicaSize;
import lockstep.cluster.Route;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.memory.ResourcePressure;
import lockstep.replica.NodeServices;
import lockstep.replica.ShardHost;
import lockstep.replica.ShardUsage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is short of disk or heap, and which shards must therefore not grow:
 * those with a replica on any live node that is short. Runs on the control loop.
 */
final class ResourceGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResourceGuard.class);

  /**
   * The disk at the last tick.
   *
   * @param spareBytes free space beyond the reserve; negative if the reserve is in use
   */
  record DiskSpace(long freeBytes, long fileSystemFreeBytes, long spareBytes, boolean isShort) {}

  /** Per tick, the log may grow by this fraction of the remaining heap, or by the minimum. */
  private static final int GROWTH_DIVISOR = 16;

  private static final long MIN_GROWTH_BYTES = 1L << 20;

  /** Per tick, the shards with a disk shortage may log this fraction of the reserve. */
  private static final int THROTTLE_DIVISOR = 512;

  private static final long MIN_THROTTLED_BYTES = 128 << 10;

  /** A critical shortage of disk lowers that rate by this factor. */
  private static final int CRITICAL_SLOWDOWN = 8;

  /** A stalled disk may hold back this fraction of the state's memory in unsynced records. */
  private static final int UNSYNCED_DIVISOR = 32;

  /** Compaction never frees the current segment, or the one that is kept for reuse. */
  private static final long MIN_WAL_SEGMENT_COUNT = 2;

  private final NodeOptions options;
  private final NodeEnvironment environment;
  private final ShardLoops loops;
  private final NodeServices services;
  private final MemoryAccount state;
  private final LogThrottle throttle;
  private long lastSyncedPosition;
  private volatile boolean isLogStalled;
  private boolean isCritical;
  private boolean isDiskShort;
  private boolean isHeapShort;
  private volatile DiskSpace diskSpace = new DiskSpace(0, 0, 0, false);
  private volatile long positionLimit = Long.MAX_VALUE;
  private volatile Map<Integer, ResourcePressure> shortagesByShard = Map.of();
  private volatile List<Integer> excessShards = List.of();

  ResourceGuard(
      NodeOptions options, NodeEnvironment environment, ShardLoops loops, NodeServices services) {
    this.options = options;
    this.environment = environment;
    throttle = new LogThrottle(services.directory().getDescriptor().shardCount());
    this.loops = loops;
    this.services = services;
    state = services.memory().openAccount(MemoryBudget.Use.STATE);
  }

  /** Thread-safe. */
  DiskSpace getDiskSpace() {
    return diskSpace;
  }

  NodeCapacity getCapacity() {
    List<ReplicaSize> sizes = new ArrayList<>();
    for (ShardHost host : loops.getHosts()) {
      ShardUsage usage = host.getUsage();
      if (usage.stateHeapBytes() > 0) {
        sizes.add(new ReplicaSize(host.getShard(), usage.stateHeapBytes(), usage.stateBytes()));
      }
    }
    return new NodeCapacity(
        options.limits().maxStateBytes(),
        services.memory().getStateCeilingBytes(),
        getReplicaDiskBytes(),
        sizes);
  }

  /** Returns the space that further replicas may use without a lasting shortage. Thread-safe. */
  long getReplicaDiskBytes() {
    long walBytes = services.wal().getEndPosition() - services.wal().getStartPosition();
    long reclaimableBytes =
        Math.max(0, walBytes - MIN_WAL_SEGMENT_COUNT * options.walSegmentBytes());
    return diskSpace.spareBytes() + reclaimableBytes - getDiskMarginBytes();
  }

  private long getDiskMarginBytes() {
    return options.limits().diskReserveBytes() / 8;
  }

  /** Thread-safe. */
  long getStateHeapBytes() {
    return state.getBytes();
  }

  /**
   * Returns the log position past which inputs wait for the next tick. A shortage takes several
   * ticks to notice, and a burst must not fill the heap meanwhile. Thread-safe.
   */
  long getPositionLimit() {
    return positionLimit;
  }

  /** Returns whether caches should shrink, before they cause a shortage. Thread-safe. */
  boolean isHeapLow() {
    return state.getBytes() > options.limits().maxStateBytes() / 4 * 3;
  }

  /** Thread-safe. */
  Map<Integer, ResourcePressure> getShortagesByShard() {
    return shortagesByShard;
  }

  /** Thread-safe. */
  boolean mustUnload(int shard) {
    return excessShards.contains(shard);
  }

  /** Counts {@code bytes} that this node has logged for {@code shard}. Thread-safe. */
  void countLoggedBytes(int shard, long bytes) {
    ResourcePressure pressure = findDiskShortage(shard);
    if (pressure != null) {
      throttle.countBytes(shard, pressure.isCritical() ? CRITICAL_SLOWDOWN * bytes : bytes);
    }
  }

  /**
   * Returns whether the inputs of {@code shard} must wait. Requests that add no data still lengthen
   * the log, and must not fill the disk of a replica before snapshots free it. Thread-safe.
   */
  boolean isPaused(int shard) {
    return findDiskShortage(shard) != null && throttle.isPaused(shard);
  }

  /** Returns whether the sessions that log much on {@code shard} must wait. Thread-safe. */
  boolean isThrottled(int shard) {
    return findDiskShortage(shard) != null && throttle.isThrottled(shard);
  }

  private @Nullable ResourcePressure findDiskShortage(int shard) {
    Map<Integer, ResourcePressure> pressures = shortagesByShard;
    ResourcePressure pressure = pressures.isEmpty() ? null : pressures.get(shard);
    return pressure != null && pressure.resource() == ResourcePressure.Resource.DISK
        ? pressure
        : null;
  }

  /**
   * Returns whether much of the log is unsynced, and no sync ended in the last tick. Thread-safe.
   */
  boolean isLogStalled() {
    return isLogStalled;
  }

  void handleTick() {
    long syncedPosition = services.wal().getSyncedPosition();
    long unsyncedBytes = services.wal().getEndPosition() - syncedPosition;
    isLogStalled =
        syncedPosition == lastSyncedPosition
            && unsyncedBytes > options.limits().maxStateBytes() / UNSYNCED_DIVISOR;
    lastSyncedPosition = syncedPosition;
    // A record that awaits a sync is in a buffer, and more are likely to be on their way.
    long heapBytes = 2 * unsyncedBytes;
    long stateBytes = 0;
    long largestShardBytes = 0;
    for (ShardHost host : loops.getHosts()) {
      heapBytes += host.getUsage().heapBytes();
      stateBytes += host.getUsage().stateBytes();
      largestShardBytes = Math.max(largestShardBytes, host.getUsage().stateBytes());
    }
    ResourceLimits limits = options.limits();
    long freeBytes = environment.freeDiskBytes().getAsLong();
    long workingBytes =
        CapacityTracker.MAX_CONCURRENT_CHECKPOINTS * largestShardBytes
            + 2L * options.walSegmentBytes();
    long spareBytes = freeBytes - limits.diskReserveBytes() - workingBytes;
    // A shortage ends only with a margin, so that it does not start again with the next write.
    // Deletions can free no more than the state.
    isDiskShort = spareBytes < (isDiskShort ? Math.min(getDiskMarginBytes(), stateBytes) : 0);
    isHeapShort =
        heapBytes > (isHeapShort ? CapacityTracker.RESUME_FILL_RATIO : 1) * limits.maxStateBytes();
    diskSpace =
        new DiskSpace(
            freeBytes, environment.fileSystemFreeBytes().getAsLong(), spareBytes, isDiskShort);
    isCritical = spareBytes < -limits.diskReserveBytes() / 2 || limits.isStateCritical(heapBytes);
    state.setBytes(heapBytes);
    positionLimit =
        services.wal().getEndPosition()
            + Math.max(MIN_GROWTH_BYTES, (limits.maxStateBytes() - heapBytes) / GROWTH_DIVISOR);
    throttle.addAllowance(
        Math.max(MIN_THROTTLED_BYTES, limits.diskReserveBytes() / THROTTLE_DIVISOR));
    publishOwnShortage();
    shortagesByShard = findShortagesByShard();
    excessShards = services.memory().getLoadableBytes() < 0 ? findExcessShards() : List.of();
  }

  /** Returns the shards without which the state is below its ceiling. Large followers go first. */
  private List<Integer> findExcessShards() {
    List<ReplicaSize> sizes = new ArrayList<>(getCapacity().replicas());
    List<Route> routes = services.routes().getRoutes();
    sizes.sort(
        Comparator.comparing(
                (ReplicaSize size) -> !routes.get(size.shard()).isLedBy(options.nodeId()))
            .thenComparingLong(ReplicaSize::heapBytes));
    List<Integer> shards = new ArrayList<>();
    long freeBytes = services.memory().getStateCeilingBytes();
    for (ReplicaSize size : sizes) {
      if (size.heapBytes() > freeBytes) {
        shards.add(size.shard());
      } else {
        freeBytes -= size.heapBytes();
      }
    }
    return shards;
  }

  private void publishOwnShortage() {
    ResourcePressure pressure =
        isDiskShort || isHeapShort
            ? new ResourcePressure(
                options.nodeId(),
                isDiskShort ? ResourcePressure.Resource.DISK : ResourcePressure.Resource.HEAP,
                isCritical)
            : null;
    if (Objects.equals(pressure, services.directory().getResourcePressure())) {
      return;
    }
    services.directory().setResourcePressure(pressure);
    if (pressure == null) {
      LOGGER.info("node {} accepts all writes again", options.nodeId());
    } else {
      LOGGER.warn(
          "node {} is {} and refuses writes that add data: {} MiB of disk are free (disk-reserve is {} MiB), and the state takes {} MiB (max-state-size is {} MiB)",
          options.nodeId(),
          pressure.describeResource(),
          diskSpace.freeBytes() >> 20,
          options.limits().diskReserveBytes() >> 20,
          state.getBytes() >> 20,
          options.limits().maxStateBytes() >> 20);
    }
  }

  private Map<Integer, ResourcePressure> findShortagesByShard() {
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
}
