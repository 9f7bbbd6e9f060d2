package lockstep.replica.topic;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.shard.topic.Feed;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.TopicBlock;
import lockstep.time.TimerQueue;

/**
 * Copies blocks of segments from another node, one reply at a time. Every replica has the same
 * blocks, and only committed ones, so the copy needs no term.
 */
final class BlockFetch {
  /** The size after which a reply ends. */
  static final int REPLY_BYTES = 256 << 10;

  private static final int MAX_REQUESTED_RANGES = 64;

  /** Stores verified blocks, off the loop. */
  interface Writer {
    void writeBlocks(List<TopicBlock.Encoded> blocks) throws IOException;
  }

  private final int shard;
  private final int sourceNodeId;
  private final ArrayDeque<Feed.Range> ranges;
  private final ReplicaContext context;
  private final Writer writer;
  private final Consumer<Boolean> onFinished;
  private final TimerQueue.Timer timeoutTimer;

  /** The id of the unanswered request, or 0. */
  private long requestId;

  /** Starts the copy. {@code onFinished} gets whether it has stored all of {@code ranges}. */
  BlockFetch(
      int shard,
      int sourceNodeId,
      List<Feed.Range> ranges,
      ReplicaContext context,
      Writer writer,
      Consumer<Boolean> onFinished) {
    this.shard = shard;
    this.sourceNodeId = sourceNodeId;
    this.ranges = new ArrayDeque<>(ranges);
    this.context = context;
    this.writer = writer;
    this.onFinished = onFinished;
    timeoutTimer = context.getTimers().createTimer(() -> finish(false));
    requestBlocks();
  }

  private void requestBlocks() {
    requestId = 1 + context.nextRandom(Long.MAX_VALUE);
    timeoutTimer.schedule(context.getServices().timeouts().getElectionNanos());
    List<Feed.Range> requested = ranges.stream().limit(MAX_REQUESTED_RANGES).toList();
    context
        .getBatch()
        .addMessage(sourceNodeId, new ReplicaMessage.BlockRequest(shard, requestId, requested));
  }

  void handleReply(ReplicaMessage.BlockReply reply) {
    if (reply.requestId() != requestId) {
      return;
    }
    int byteCount = reply.blocks().stream().mapToInt(bytes -> bytes.length).sum();
    if (byteCount == 0
        || !context.getServices().admission().tryAdmitSnapshot(Integer.MAX_VALUE, byteCount)) {
      // The timeout ends the copy, which delays the next attempt.
      return;
    }
    requestId = 0;
    timeoutTimer.cancel();
    reply.blocks().forEach(block -> skipBytes(block.length));
    context.runInBackground(
        () -> writeBlocks(reply.blocks()),
        (Boolean isIntact) -> {
          if (isIntact && !ranges.isEmpty()) {
            requestBlocks();
          } else {
            finish(isIntact);
          }
        });
  }

  private void skipBytes(int byteCount) {
    Feed.Range range = ranges.remove();
    int position = range.position() + byteCount;
    if (position < range.endPosition()) {
      ranges.addFirst(new Feed.Range(range.segmentId(), position, range.endPosition()));
    }
  }

  private boolean writeBlocks(List<byte[]> received) throws IOException {
    List<TopicBlock.Encoded> blocks;
    try {
      blocks = TopicBlock.Encoded.verifyAll(received);
    } catch (DamagedStorageException damagedInTransit) {
      return false;
    }
    writer.writeBlocks(blocks);
    return true;
  }

  private void finish(boolean isComplete) {
    requestId = 0;
    onFinished.accept(isComplete);
  }
}
