package lockstep.node;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import lockstep.cluster.Route;
import lockstep.cluster.Shortage;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.replica.NodeServices;
import lockstep.replica.ShardHost;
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
  record DiskSpace(long freeBytes, long spareBytes, boolean isShort) {}

  /** Per tick, the log may grow by this fraction of the remaining heap, or by the minimum. */
  private static final int GROWTH_DIVISOR = 16;

  private static final long MIN_GROWTH_BYTES = 1L << 20;

  private final NodeOptions options;
  private final LongSupplier freeDiskBytes;
  private final ShardLoops loops;
  private final NodeServices services;
  private final MemoryAccount state;
  private boolean isDiskShort;
  private boolean isHeapShort;
  private volatile DiskSpace diskSpace = new DiskSpace(0, 0, false);
  private volatile long positionLimit = Long.MAX_VALUE;
  private volatile Map<Integer, Shortage> shortagesByShard = Map.of();

  ResourceGuard(
      NodeOptions options, LongSupplier freeDiskBytes, ShardLoops loops, NodeServices services) {
    this.options = options;
    this.freeDiskBytes = freeDiskBytes;
    this.loops = loops;
    this.services = services;
    state = services.memory().openAccount(MemoryBudget.Use.STATE);
  }

  /** Thread-safe. */
  DiskSpace getDiskSpace() {
    return diskSpace;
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
  Map<Integer, Shortage> getShortagesByShard() {
    return shortagesByShard;
  }

  void handleTick() {
    // A record that awaits a sync is in a buffer, and more are likely to be on their way.
    long heapBytes = 2 * (services.wal().getEndPosition() - services.wal().getSyncedPosition());
    long largestShardBytes = 0;
    for (ShardHost host : loops.getHosts()) {
      heapBytes += host.getUsage().heapBytes();
      largestShardBytes = Math.max(largestShardBytes, host.getUsage().stateBytes());
    }
    ResourceLimits limits = options.limits();
    long freeBytes = freeDiskBytes.getAsLong();
    long workingBytes =
        WalCompactor.MAX_CONCURRENT_CHECKPOINTS * largestShardBytes
            + 2L * options.walSegmentBytes();
    long spareBytes = freeBytes - limits.diskReserveBytes() - workingBytes;
    // A shortage ends only with a margin, so that it does not start again with the next write.
    isDiskShort = spareBytes < (isDiskShort ? limits.diskReserveBytes() / 8 : 0);
    isHeapShort =
        heapBytes > limits.maxStateBytes() - (isHeapShort ? limits.maxStateBytes() / 16 : 0);
    diskSpace = new DiskSpace(freeBytes, spareBytes, isDiskShort);
    state.setBytes(heapBytes);
    positionLimit =
        services.wal().getEndPosition()
            + Math.max(MIN_GROWTH_BYTES, (limits.maxStateBytes() - heapBytes) / GROWTH_DIVISOR);
    publishOwnShortage();
    shortagesByShard = findShortagesByShard();
  }

  private void publishOwnShortage() {
    Shortage shortage =
        isDiskShort || isHeapShort
            ? new Shortage(
                options.nodeId(), isDiskShort ? Shortage.Resource.DISK : Shortage.Resource.HEAP)
            : null;
    if (Objects.equals(shortage, services.directory().getShortage())) {
      return;
    }
    services.directory().setShortage(shortage);
    if (shortage == null) {
      LOGGER.info("node {} accepts all writes again", options.nodeId());
    } else {
      LOGGER.warn(
          "node {} is {} and refuses writes that add data: {} MiB of disk are free (disk-reserve is {} MiB), and the state takes {} MiB (max-state-size is {} MiB)",
          options.nodeId(),
          shortage.describeResource(),
          diskSpace.freeBytes() >> 20,
          options.limits().diskReserveBytes() >> 20,
          state.getBytes() >> 20,
          options.limits().maxStateBytes() >> 20);
    }
  }

  private Map<Integer, Shortage> findShortagesByShard() {
    Map<Integer, Shortage> shortages = new HashMap<>();
    for (Shortage shortage : services.directory().findShortages()) {
      for (Route route : services.routes().getRoutes()) {
        if (route.membership().findMemberOnNode(shortage.nodeId()) != null) {
          // A disk shortage refuses more than a heap shortage does.
          shortages.merge(
              route.shard(),
              shortage,
              (first, second) -> first.resource() == Shortage.Resource.DISK ? first : second);
        }
      }
    }
    return shortages;
  }
}
