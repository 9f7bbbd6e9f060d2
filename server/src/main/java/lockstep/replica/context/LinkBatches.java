package lockstep.replica.context;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import lockstep.cluster.RoutingTable;
import lockstep.exchange.LoopPort;
import lockstep.exchange.MessageKind;
import lockstep.exchange.Outbox;
import lockstep.shard.LinkMessage;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Packs the link messages that the leaders of one loop send in a cycle into one envelope per target
 * shard, in their order. Its body is a series of source shards, each followed by a message.
 */
public final class LinkBatches {
  /** The receiving loop yields only between envelopes. */
  private static final int MAX_BATCH_MESSAGES = 32;

  private static final int MAX_BATCH_BYTES = 16 << 10;

  private static final class Batch {
    WireWriter body = new WireWriter();
    int messageCount;
  }

  private final LoopPort port;
  private final RoutingTable routes;
  private final @Nullable Batch[] batchesByTarget;

  /** Includes the targets of all nonempty batches. */
  private final IntArrayList usedTargets = new IntArrayList();

  LinkBatches(LoopPort port, RoutingTable routes, int shardCount) {
    this.port = port;
    this.routes = routes;
    batchesByTarget = new Batch[shardCount];
  }

  public void addMessage(int source, int target, LinkMessage message) {
    Batch batch = startMessage(source, target);
    LinkMessage.CODEC.write(batch.body, message);
    finishMessage(target, batch);
  }

  /** Encodes {@code message} into {@code buffer}, for a later {@link #addMessages}. */
  public static void encodeMessage(WireWriter buffer, int target, LinkMessage message) {
    buffer.writeVarInt(target);
    int offset = buffer.startBytes();
    LinkMessage.CODEC.write(buffer, message);
    buffer.finishBytes(offset);
  }

  /** Adds {@code messages}, which {@link #encodeMessage} has written. */
  public void addMessages(int source, byte[] messages) {
    WireReader reader = new WireReader(messages);
    while (reader.hasRemaining()) {
      int target = reader.readVarInt();
      int length = reader.readVarInt();
      Batch batch = startMessage(source, target);
      batch.body.writeRaw(messages, reader.skip(length), length);
      finishMessage(target, batch);
    }
  }

  private Batch startMessage(int source, int target) {
    Batch batch = getBatch(target);
    if (batch.messageCount++ == 0) {
      usedTargets.add(target);
      port.requestEndOfCycle();
    }
    batch.body.writeVarInt(source);
    return batch;
  }

  private Batch getBatch(int target) {
    Batch batch = batchesByTarget[target];
    if (batch == null) {
      batch = new Batch();
      batchesByTarget[target] = batch;
    }
    return batch;
  }

  private void finishMessage(int target, Batch batch) {
    if (batch.messageCount >= MAX_BATCH_MESSAGES || batch.body.size() >= MAX_BATCH_BYTES) {
      sendBatch(target, batch);
    }
  }

  void sendBatches() {
    for (int index = 0; index < usedTargets.size(); index++) {
      int target = usedTargets.getInt(index);
      sendBatch(target, getBatch(target));
    }
    usedTargets.clear();
  }

  /** Drops {@code batch} if shard {@code target} has no leader. */
  private void sendBatch(int target, Batch batch) {
    Integer nodeId = batch.messageCount == 0 ? null : routes.getRoute(target).leader();
    if (nodeId != null) {
      Outbox outbox = port.getOutbox();
      outbox
          .startMessage(nodeId, MessageKind.LINK_MESSAGES, target)
          .writeRaw(batch.body.getBuffer(), 0, batch.body.size());
      outbox.finishMessage();
    }
    if (batch.body.size() > 2 * MAX_BATCH_BYTES) {
      batch.body = new WireWriter();
    }
    batch.body.clear();
    batch.messageCount = 0;
  }
}
