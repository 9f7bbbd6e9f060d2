package lockstep.replica.transfer;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import lockstep.cluster.TransferBudget;
import lockstep.raft.RaftLog;
import lockstep.raft.TransferHost;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.state.StateSizeEstimate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the cheapest way to bring a leader's lagging replicas up to date, once the node's budget
 * admits them. The log since the published snapshot can be many times the state, so that is often a
 * new snapshot.
 */
public final class TransferPlanner implements TransferHost {
  /** Reading an entry from the disk costs about as much as sending this. */
  private static final long MIN_ENTRY_BYTES = 256;

  private static final Logger LOGGER = LoggerFactory.getLogger(TransferPlanner.class);

  private final int shard;
  private final RaftLog log;
  private final LongSupplier publishedIndex;
  private final StateSizeEstimate size;
  private final Runnable checkpointTask;
  private final ReplicaContext context;
  private final TransferBudget budget;

  /** For each node that waits for a new snapshot, the index of the one that was too old. */
  private final Map<Integer, Long> outdatedIndexesByNode = new HashMap<>();

  private long entryCount;
  private long entryBytes;

  public TransferPlanner(
      int shard,
      RaftLog log,
      LongSupplier publishedIndex,
      StateSizeEstimate size,
      Runnable checkpointTask,
      ReplicaContext context) {
    this.shard = shard;
    this.size = size;
    this.checkpointTask = checkpointTask;
    this.log = log;
    this.publishedIndex = publishedIndex;
    this.context = context;
    budget = context.getServices().transferBudget();
  }

  public void countEntry(int bytes) {
    entryCount++;
    entryBytes += bytes;
  }

  @Override
  public @Nullable Plan planTransfer(Request request) {
    boolean hasEntries = request.nextIndex() > log.getBaseIndex();
    long snapshotIndex = publishedIndex.getAsLong();
    if (request.isUrgent()) {
      return hasEntries ? Plan.ENTRIES_ONLY : new Plan(snapshotIndex);
    }
    long missingBytes = estimateBytesFrom(request.nextIndex());
    long stateBytes = size.getStateBytes();
    // A lag that the cache could have held is not worth a snapshot.
    long marginBytes = context.getServices().options().logCacheBytes();
    if (hasEntries && missingBytes <= Math.min(marginBytes, TransferBudget.CHUNK_BYTES)) {
      return Plan.ENTRIES_ONLY;
    }
    if (!budget.tryAcquireSlot(shard, request.nodeId(), request.redundancy(), context.nanoTime())) {
      return null;
    }
    if (hasEntries && missingBytes <= stateBytes + marginBytes) {
      if (missingBytes > marginBytes) {
        logStart(request, "log", missingBytes);
      }
      return Plan.ENTRIES_ONLY;
    }
    if (estimateBytesFrom(snapshotIndex + 1) > stateBytes / 2 + marginBytes
        && context.getServices().directory().getResourcePressure() == null
        && outdatedIndexesByNode.computeIfAbsent(request.nodeId(), nodeId -> snapshotIndex)
            == snapshotIndex) {
      context.execute(checkpointTask);
      return null;
    }
    logStart(request, "snapshot", stateBytes);
    return new Plan(snapshotIndex);
  }

  private void logStart(Request request, String content, long bytes) {
    LOGGER.info(
        "shard {}: sending node {} about {} KiB of {}",
        shard,
        request.nodeId(),
        bytes >> 10,
        content);
  }

  @Override
  public void finishTransfer(int nodeId) {
    outdatedIndexesByNode.remove(nodeId);
    budget.releaseSlot(shard, nodeId);
  }

  @Override
  public void paceTransfer(int nodeId, long bytes, Runnable onAllowed) {
    context.paceTransfer(nodeId, bytes, onAllowed);
  }

  private long estimateBytesFrom(long index) {
    long meanBytes = Math.max(MIN_ENTRY_BYTES, entryBytes / Math.max(1, entryCount));
    return (log.getLastIndex() + 1 - index) * meanBytes;
  }
}
