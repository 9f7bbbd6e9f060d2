package lockstep.replica;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import lockstep.replica.ReplicaMessage.SnapshotChunk;
import lockstep.replica.ReplicaMessage.SnapshotRequest;
import org.jspecify.annotations.Nullable;

/** Serves a shard's published snapshot in chunks, with at most one transfer per node. */
final class SnapshotSender {
  private static final int CHUNK_BYTES = 256 * 1024;

  private final int shard;
  private final ReplicaContext context;
  private final Map<Integer, Transfer> transfers = new TreeMap<>();

  SnapshotSender(int shard, ReplicaContext context) {
    this.shard = shard;
    this.context = context;
  }

  void handleRequest(int nodeId, SnapshotRequest request) {
    Transfer transfer = transfers.get(nodeId);
    if (transfer != null && transfer.isReading) {
      return;
    }
    if (request.offset() == 0) {
      if (transfer != null) {
        transfer.close();
      }
      transfer = new Transfer(nodeId, request.transferId());
      transfers.put(nodeId, transfer);
    }
    if (transfer != null
        && transfer.id == request.transferId()
        && transfer.offset == request.offset()) {
      transfer.sendChunk();
    }
  }

  /** Closes the transfers whose receiver has finished or gone. */
  void handleTick() {
    transfers.values().removeIf(Transfer::closeIfIdle);
  }

  private final class Transfer {
    private final int nodeId;
    private final long id;
    private @Nullable InputStream input;
    private long offset;
    private long lastUseNanos;
    private boolean isReading;

    Transfer(int nodeId, long id) {
      this.nodeId = nodeId;
      this.id = id;
    }

    void sendChunk() {
      isReading = true;
      context.runInBackground(
          this::readChunk,
          data -> {
            isReading = false;
            lastUseNanos = context.nanoTime();
            if (data.isPresent()) {
              context.sendToNode(nodeId, new SnapshotChunk(shard, id, offset, data.get()));
              offset += data.get().length;
            }
          });
    }

    private Optional<byte[]> readChunk() throws IOException {
      try {
        if (input == null) {
          input = context.getServices().snapshots().open(shard);
        }
        return Optional.of(input.readNBytes(CHUNK_BYTES));
      } catch (NoSuchFileException e) {
        return Optional.empty();
      }
    }

    boolean closeIfIdle() {
      long timeoutNanos = context.getServices().timeouts().getElectionNanos();
      boolean isIdle = !isReading && context.nanoTime() - lastUseNanos > 2 * timeoutNanos;
      if (isIdle) {
        close();
      }
      return isIdle;
    }

    void close() {
      InputStream opened = input;
      if (opened != null) {
        context.runInBackground(opened::close);
      }
    }
  }
}
