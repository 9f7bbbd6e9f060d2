package lockstep.replica.context;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import lockstep.exchange.LoopPort;
import lockstep.exchange.MessageKind;
import lockstep.exchange.Outbox;
import lockstep.gateway.ForwardedClient;
import lockstep.metrics.ActivityCounters;
import lockstep.protocol.ServerMessage;
import lockstep.replica.wal.WalRecord;
import lockstep.resource.WriteAdmission;
import lockstep.shard.ClientEndpoint;
import lockstep.storage.WriteAheadLog;
import lockstep.wire.WireWriter;

/**
 * What the replicas of one loop produce in one cycle: WAL records, messages for nodes, and replies.
 * Each is encoded into a reused buffer when it is added, which never calls a replica. The messages
 * leave, and the sync starts, after {@link #finishCycle}.
 */
public final class OutputBatch {
  /** The inputs that end a cycle. They may add to the batch. */
  public interface Driver {
    /** Reports to a shard with unsynced records that the WAL is durable below a position. */
    void handleSynced(int shard, long syncedPosition);

    /** Returns whether a sync must wake the loop. Otherwise its next cycle or tick reports it. */
    boolean isAwaitingSync(int shard);

    /** Answers {@link #requestFlush}. */
    void flushShard(int shard);
  }

  private final LoopPort port;
  private final WriteAheadLog wal;
  private final WriteAdmission admission;
  private final int maxUnsyncedBytes;
  private final LinkBatches linkBatches;
  private final ActivityCounters activity = new ActivityCounters();
  private final WireWriter buffer = new WireWriter();
  private final long[] lastPositions;
  private final boolean[] isUnsynced;
  private final boolean[] isUnflushed;
  private final IntArrayList unsyncedShards = new IntArrayList();
  private final IntArrayList unflushedShards = new IntArrayList();

  private long reportedPosition;
  private boolean isSyncNeeded;
  private boolean hasPassedPositionLimit;
  private boolean hasSyncBacklog;

  /** Whether, at the end of the last cycle, a shard was waiting for a sync. */
  private volatile boolean isSyncAwaited;

  public OutputBatch(LoopPort port, NodeServices services) {
    this.port = port;
    wal = services.wal();
    admission = services.admission();
    maxUnsyncedBytes = services.memory().getQueueLimits().maxUnsyncedBytes();
    int shardCount = services.directory().getDescriptor().shardCount();
    linkBatches = new LinkBatches(port, services.routes(), shardCount);
    lastPositions = new long[shardCount];
    isUnsynced = new boolean[shardCount];
    isUnflushed = new boolean[shardCount];
  }

  public ActivityCounters getActivity() {
    return activity;
  }

  public LinkBatches getLinkBatches() {
    return linkBatches;
  }

  /** Returns the WAL position of {@code record}. */
  public long addRecord(WalRecord record) {
    port.requestEndOfCycle();
    WalRecord.CODEC.write(buffer, record);
    long position = wal.append(buffer.getBuffer(), buffer.size());
    buffer.clear();
    int shard = record.shard();
    lastPositions[shard] = position;
    addShard(shard, unsyncedShards, isUnsynced);
    isSyncNeeded = true;
    hasPassedPositionLimit = position > admission.getStatus().positionLimit();
    return position;
  }

  /** Adds a message for any node, this one included; it may be lost. */
  public void addMessage(int nodeId, ReplicaMessage message) {
    Outbox outbox = port.getOutbox();
    ReplicaMessage.CODEC.write(
        outbox.startMessage(nodeId, MessageKind.REPLICA_MESSAGE, message.shard()), message);
    outbox.finishMessage();
  }

  /** As {@link #addMessage}, once the records that its shard has added are durable. */
  public void addMessageAfterSync(int nodeId, ReplicaMessage message) {
    ReplicaMessage.CODEC.write(buffer, message);
    int shard = message.shard();
    port.getOutbox()
        .sendAfterSync(
            nodeId, lastPositions[shard], MessageKind.REPLICA_MESSAGE, shard, buffer.toByteArray());
    buffer.clear();
  }

  public void addReply(int shard, ClientEndpoint client, ServerMessage message) {
    activity.countOutput(message);
    ((ForwardedClient) client).send(shard, message);
  }

  /** Reports that the leader of {@code shard} has outputs that wait for the end of the cycle. */
  public void requestFlush(int shard) {
    addShard(shard, unflushedShards, isUnflushed);
    port.requestEndOfCycle();
  }

  /** Returns whether the WAL has grown so fast, or is synced so late, that inputs must wait. */
  public boolean isLogBackedUp() {
    return hasPassedPositionLimit || hasSyncBacklog;
  }

  boolean isCongested(int nodeId) {
    return port.getOutbox().isCongested(nodeId);
  }

  public void handleTick() {
    if (!unsyncedShards.isEmpty()) {
      port.requestEndOfCycle();
    }
    hasPassedPositionLimit = false;
    hasSyncBacklog = wal.getEndPosition() - wal.getSyncedPosition() > maxUnsyncedBytes;
  }

  /** Called on the thread that writes the WAL, after each sync. */
  public void notifySynced() {
    if (isSyncAwaited) {
      port.requestWakeUp();
    }
  }

  /** Runs the cycle's last inputs, and returns whether the cycle has added a record. */
  public boolean finishCycle(Driver driver) {
    reportSyncedRecords(driver);
    // A flush can resume waiting inputs, which add to the list.
    for (int index = 0; index < unflushedShards.size(); index++) {
      int shard = unflushedShards.getInt(index);
      isUnflushed[shard] = false;
      driver.flushShard(shard);
    }
    unflushedShards.clear();
    linkBatches.sendBatches();
    awaitSyncIfNeeded(driver);
    boolean wasSyncNeeded = isSyncNeeded;
    isSyncNeeded = false;
    return wasSyncNeeded;
  }

  private void reportSyncedRecords(Driver driver) {
    long syncedPosition = wal.getSyncedPosition();
    if (syncedPosition == reportedPosition) {
      return;
    }
    reportedPosition = syncedPosition;
    int reportedCount = unsyncedShards.size();
    for (int index = 0; index < reportedCount; index++) {
      int shard = unsyncedShards.getInt(index);
      isUnsynced[shard] = false;
      driver.handleSynced(shard, syncedPosition);
      if (lastPositions[shard] >= syncedPosition) {
        addShard(shard, unsyncedShards, isUnsynced);
      }
    }
    unsyncedShards.removeElements(0, reportedCount);
  }

  private void awaitSyncIfNeeded(Driver driver) {
    boolean isAwaited = false;
    for (int index = 0; index < unsyncedShards.size() && !isAwaited; index++) {
      isAwaited = driver.isAwaitingSync(unsyncedShards.getInt(index));
    }
    if (isAwaited != isSyncAwaited) {
      isSyncAwaited = isAwaited;
    }
    // A sync that has ended since the report may have found the flag unset.
    if (isAwaited && wal.getSyncedPosition() != reportedPosition) {
      port.requestWakeUp();
    }
  }

  private static void addShard(int shard, IntArrayList shards, boolean[] isListed) {
    if (!isListed[shard]) {
      isListed[shard] = true;
      shards.add(shard);
    }
  }
}
