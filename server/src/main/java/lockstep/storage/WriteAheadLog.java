package lockstep.storage;

import java.io.IOException;

/**
 * The log that all replicas of a node share. Records are opaque. A record's position is above that
 * of every earlier record, also across restarts. Thread-safe.
 */
public interface WriteAheadLog {
  /** Buffers a copy of the first {@code length} bytes of {@code record}; returns its position. */
  long append(byte[] record, int length);

  /** Starts writing and syncing the buffered records, together with those of other threads. */
  void requestSync();

  /** Returns the position below which every record is durable. A restart never lowers it. */
  long getSyncedPosition();

  /** Returns a position above that of every appended record. */
  long getEndPosition();

  /** Returns the position below which records have been deleted. */
  long getStartPosition();

  /**
   * Reads the synced record at {@code position}. Blocks.
   *
   * @throws DamagedStorageException if its checksum is wrong
   * @throws java.nio.file.NoSuchFileException if it has been deleted
   */
  byte[] read(long position) throws IOException;

  /** Frees the segments that hold only records below {@code position}, in the background. */
  void deleteBefore(long position);

  /**
   * Returns the size of the next file that the log would create if it grew by {@code recordBytes},
   * or 0 if its files suffice. Thread-safe.
   */
  long getNewFileBytes(long recordBytes);

  /** Returns whether {@code recordBytes} fit in the segments, with the spare one. Thread-safe. */
  boolean hasCapacity(long recordBytes);

  /** While {@code isLow}, at most one freed segment is kept for reuse. */
  void setSpaceLow(boolean isLow);

  /**
   * Called about every 100 ms. If the last write is not yet covered by a later one, writes an empty
   * one, so that damage to it is distinguishable from a torn write.
   */
  void handleTick();

  /** Receives the log's events, on the thread that writes it. */
  interface Listener {
    /**
     * Called before {@link #getSyncedPosition} returns {@code position}. A failure stops the log.
     */
    default void handleDurable(long position) throws IOException {}

    void handleSynced(long syncedPosition);

    /** A write or a sync failed. The log makes no further progress. */
    void handleFailure(IOException cause);
  }
}
