package lockstep.replica.transfer;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage.SnapshotChunk;
import lockstep.replica.context.ReplicaMessage.SnapshotRequest;
import lockstep.replica.topic.ReplicaSegments;
import lockstep.replica.wal.SnapshotFormat;
import lockstep.replica.wal.SnapshotFormat.Header;
import lockstep.storage.SnapshotStore;
import lockstep.time.TimerQueue;
import org.jspecify.annotations.Nullable;

/**
 * Copies another node's published snapshot with the segments of its topics, and publishes it here.
 * A snapshot holds only committed state, so the copy needs no term. Each request reports what has
 * been written, which lets the sender stream more.
 */
public final class SnapshotFetch {
  private final int shard;
  private final int sourceNodeId;
  private final long commitIndex;
  private final ReplicaSegments segments;
  private final ReplicaContext context;
  private final Consumer<@Nullable Header> onFinished;
  private final long transferId;

  /** Runs while the copy waits for its source. */
  private final TimerQueue.Timer idleTimer;

  private SnapshotStore.@Nullable Writer writer;
  private @Nullable Header header;

  /** The chunks so far, until they hold the whole header. */
  private byte[] headerBytes = new byte[0];

  private List<byte[]> unwrittenChunks = new ArrayList<>();
  private long offset;

  private boolean isWriting;
  private boolean hasLastChunk;
  private boolean isFinishing;

  /**
   * Starts the copy.
   *
   * @param commitIndex a snapshot at or below this index is of no use, and ends the copy
   * @param onFinished gets the header of the published snapshot, or null if the copy failed
   */
  public SnapshotFetch(
      int shard,
      int sourceNodeId,
      long commitIndex,
      ReplicaSegments segments,
      ReplicaContext context,
      Consumer<@Nullable Header> onFinished) {
    this.shard = shard;
    this.sourceNodeId = sourceNodeId;
    this.commitIndex = commitIndex;
    this.segments = segments;
    this.context = context;
    this.onFinished = onFinished;
    transferId = context.nextRandom(Long.MAX_VALUE);
    idleTimer = context.getTimers().createTimer(this::abort);
    requestChunks(0);
  }

  public void handleChunk(SnapshotChunk chunk) {
    if (isFinishing || chunk.transferId() != transferId || chunk.offset() != offset) {
      return;
    }
    if (header == null) {
      header = parseHeader(chunk.data());
    }
    if (header != null && header.prefix().index() <= commitIndex) {
      abort();
      return;
    }
    if (chunk.data().length > 0
        && !context.getServices().admission().tryAdmitSnapshot(offset, chunk.data().length)) {
      // The copy times out, which deletes its file and delays the next attempt.
      return;
    }
    offset += chunk.data().length;
    hasLastChunk = chunk.data().length == 0;
    unwrittenChunks.add(chunk.data());
    writeChunks();
  }

  private void writeChunks() {
    if (isWriting || unwrittenChunks.isEmpty()) {
      return;
    }
    List<byte[]> chunks = unwrittenChunks;
    long endOffset = offset;
    unwrittenChunks = new ArrayList<>();
    isWriting = true;
    idleTimer.cancel();
    isFinishing = hasLastChunk;
    context.runInBackground(
        () -> {
          for (byte[] chunk : chunks) {
            getWriter().getOutput().write(chunk);
          }
        },
        () -> {
          isWriting = false;
          if (isFinishing) {
            segments.fetchSegments(
                requireNonNull(header).manifest(), sourceNodeId, this::publishOrAbort);
          } else {
            requestChunks(endOffset);
            writeChunks();
          }
        });
  }

  private void publishOrAbort(boolean hasSegments) {
    if (hasSegments) {
      context.runInBackground(() -> getWriter().publish(), () -> onFinished.accept(header));
    } else {
      abort();
    }
  }

  private void requestChunks(long writtenOffset) {
    idleTimer.schedule(context.getServices().timeouts().getElectionNanos());
    context
        .getBatch()
        .addMessage(sourceNodeId, new SnapshotRequest(shard, transferId, writtenOffset));
  }

  private SnapshotStore.Writer getWriter() throws IOException {
    if (writer == null) {
      writer = context.getServices().snapshots().create(shard);
    }
    return writer;
  }

  private void abort() {
    isFinishing = true;
    idleTimer.cancel();
    context.runInBackground(
        () -> {
          if (writer != null) {
            writer.discard();
          }
        },
        () -> onFinished.accept(null));
  }

  private @Nullable Header parseHeader(byte[] chunk) {
    headerBytes =
        ByteBuffer.allocate(headerBytes.length + chunk.length).put(headerBytes).put(chunk).array();
    try {
      return SnapshotFormat.readHeader(new ByteArrayInputStream(headerBytes));
    } catch (EOFException incomplete) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
