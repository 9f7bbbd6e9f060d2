package lockstep.replica;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import lockstep.raft.LogPrefix;
import lockstep.replica.ReplicaMessage.SnapshotChunk;
import lockstep.replica.ReplicaMessage.SnapshotRequest;
import lockstep.storage.SnapshotStore;
import org.jspecify.annotations.Nullable;

/**
 * Copies another node's published snapshot and publishes it here. A snapshot holds only committed
 * state, so the copy needs no term. One chunk is in flight at a time, which limits the rate.
 */
final class SnapshotFetch {
  private final int shard;
  private final int sourceNodeId;
  private final long commitIndex;
  private final ReplicaContext context;
  private final Consumer<@Nullable LogPrefix> onFinished;
  private final long transferId;

  private SnapshotStore.@Nullable Writer writer;
  private @Nullable LogPrefix prefix;
  private long offset;
  private long requestNanos;
  private boolean isAwaitingChunk;

  /**
   * Starts the copy.
   *
   * @param commitIndex a snapshot at or below this index is of no use, and ends the copy
   * @param onFinished gets the prefix of the published snapshot, or null if the copy failed
   */
  SnapshotFetch(
      int shard,
      int sourceNodeId,
      long commitIndex,
      ReplicaContext context,
      Consumer<@Nullable LogPrefix> onFinished) {
    this.shard = shard;
    this.sourceNodeId = sourceNodeId;
    this.commitIndex = commitIndex;
    this.context = context;
    this.onFinished = onFinished;
    transferId = context.nextRandom(Long.MAX_VALUE);
    requestChunk();
  }

  void handleChunk(SnapshotChunk chunk) {
    if (!isAwaitingChunk || chunk.transferId() != transferId || chunk.offset() != offset) {
      return;
    }
    isAwaitingChunk = false;
    if (prefix == null) {
      prefix = parsePrefix(chunk.data());
    }
    if (prefix.index() <= commitIndex) {
      abort();
    } else if (chunk.data().length == 0) {
      context.runInBackground(() -> getWriter().publish(), () -> onFinished.accept(prefix));
    } else {
      offset += chunk.data().length;
      context.runInBackground(
          () -> getWriter().getOutput().write(chunk.data()), this::requestChunk);
    }
  }

  void handleTick() {
    long timeoutNanos = context.getServices().timeouts().getElectionNanos();
    if (isAwaitingChunk && context.nanoTime() - requestNanos > timeoutNanos) {
      isAwaitingChunk = false;
      abort();
    }
  }

  private void requestChunk() {
    isAwaitingChunk = true;
    requestNanos = context.nanoTime();
    context.sendToNode(sourceNodeId, new SnapshotRequest(shard, transferId, offset));
  }

  private SnapshotStore.Writer getWriter() throws IOException {
    if (writer == null) {
      writer = context.getServices().snapshots().create(shard);
    }
    return writer;
  }

  private void abort() {
    context.runInBackground(
        () -> {
          if (writer != null) {
            writer.discard();
          }
        },
        () -> onFinished.accept(null));
  }

  private static LogPrefix parsePrefix(byte[] firstChunk) {
    try {
      return SnapshotFormat.readPrefix(new ByteArrayInputStream(firstChunk));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
