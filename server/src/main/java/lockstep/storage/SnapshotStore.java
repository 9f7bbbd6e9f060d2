package lockstep.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/**
 * Checksummed snapshot files, at most one published per shard. All methods block, and are
 * thread-safe. Reading damaged content throws {@link DamagedStorageException}.
 */
public interface SnapshotStore {
  /** Returns the shards that have a published snapshot. */
  List<Integer> listShards() throws IOException;

  /** Opens the published snapshot. The stream stays valid if that is replaced or deleted. */
  InputStream open(int shard) throws IOException;

  /** Starts an unpublished snapshot. A restart discards it. */
  Writer create(int shard) throws IOException;

  /** Durably deletes the published snapshot, if any. */
  void delete(int shard) throws IOException;

  /** An unpublished snapshot. One thread uses it at a time. */
  interface Writer {
    OutputStream getOutput();

    /** Durably and atomically replaces the shard's published snapshot. */
    void publish() throws IOException;

    void discard() throws IOException;
  }
}
