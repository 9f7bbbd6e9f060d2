package lockstep.replica.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.cluster.TransferBudget;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage.SnapshotChunk;
import lockstep.replica.context.ReplicaMessage.SnapshotRequest;
import lockstep.time.TimerQueue;
import org.jspecify.annotations.Nullable;

/**
 * Streams a shard's published snapshot at the pace of the node's budget, with at most one transfer
 * per node.
 */
public final class SnapshotSender {
  /** Bytes that may be sent beyond those that the receiver has written. */
  private static final int WINDOW_BYTES = 1 << 20;

  private static final int CHUNKS_PER_READ = 8;

  private final int shard;
  private final ReplicaContext context;
  private final Map<Integer, Transfer> transfers = new TreeMap<>();

  public SnapshotSender(int shard, ReplicaContext context) {
    this.shard = shard;
    this.context = context;
  }

  public void handleRequest(int nodeId, SnapshotRequest request) {
    Transfer transfer = transfers.get(nodeId);
    if (request.offset() == 0 && (transfer == null || transfer.id != request.transferId())) {
      if (transfer != null) {
        transfer.close();
      }
      transfer = new Transfer(nodeId, request.transferId());
      transfers.put(nodeId, transfer);
    }
    if (transfer != null && transfer.id == request.transferId()) {
      transfer.extendWindow(request.offset());
    }
  }

  private final class Transfer {
    private final int nodeId;
    private final long id;
    private final ArrayDeque<byte[]> unsentChunks = new ArrayDeque<>();
    private final TimerQueue.Timer idleTimer = context.getTimers().createTimer(this::expire);
    private @Nullable InputStream input;
    private long offset;
    private long windowEndOffset;

    private boolean isReading;
    private boolean isPacing;
    private boolean isClosed;

    Transfer(int nodeId, long id) {
      this.nodeId = nodeId;
      this.id = id;
    }

    void extendWindow(long writtenOffset) {
      idleTimer.schedule(2 * context.getServices().timeouts().getElectionNanos());
      windowEndOffset = writtenOffset + WINDOW_BYTES;
      sendChunk();
    }

    private void sendChunk() {
      if (isClosed || isReading || isPacing || offset >= windowEndOffset) {
        return;
      }
      byte[] chunk = unsentChunks.poll();
      if (chunk == null) {
        isReading = true;
        context.runInBackground(this::readChunks, this::handleChunks);
        return;
      }
      context.getBatch().addMessage(nodeId, new SnapshotChunk(shard, id, offset, chunk));
      offset += chunk.length;
      if (chunk.length == 0) {
        close();
        return;
      }
      isPacing = true;
      context.paceTransfer(
          nodeId,
          chunk.length,
          () -> {
            isPacing = false;
            sendChunk();
          });
    }

    /** Returns no chunk if the snapshot has been deleted. An empty chunk is the last. */
    private List<byte[]> readChunks() throws IOException {
      List<byte[]> chunks = new ArrayList<>();
      try {
        if (input == null) {
          input = context.getServices().snapshots().open(shard);
        }
        do {
          chunks.add(input.readNBytes(TransferBudget.CHUNK_BYTES));
        } while (chunks.size() < CHUNKS_PER_READ && chunks.get(chunks.size() - 1).length > 0);
        return chunks;
      } catch (NoSuchFileException e) {
        return List.of();
      }
    }

    private void handleChunks(List<byte[]> chunks) {
      isReading = false;
      if (isClosed || chunks.isEmpty()) {
        close();
      } else {
        unsentChunks.addAll(chunks);
        sendChunk();
      }
    }

    /** The receiver has finished or gone. */
    private void expire() {
      transfers.remove(nodeId, this);
      close();
    }

    /** A read in progress closes the file when it has finished. */
    void close() {
      isClosed = true;
      InputStream opened = isReading ? null : input;
      if (opened != null) {
        input = null;
        context.getServices().runInBackground(opened::close);
      }
    }
  }
}
