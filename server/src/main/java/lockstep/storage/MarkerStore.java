package lockstep.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The host marker of one data directory: memory that outlives a process, but not its host's
 * operating system, and that no snapshot of the disk includes. Each run of a node uses a new
 * instance. Thread-safe.
 */
public interface MarkerStore {
  /** An earlier incarnation can return, as after a start without the volume of the directory. */
  int MAX_INCARNATION_COUNT = 3;

  /** The last arguments of {@link #setPosition} and {@link #write}. */
  record Content(long syncedPosition, byte[] state) {}

  /** Selects the marker of {@code incarnation}, and returns what an earlier run left, or null. */
  @Nullable Content open(long incarnation);

  /**
   * Replaces the marker atomically. If that is impossible, it deletes the marker.
   *
   * @throws IOException if the previous marker may remain
   */
  void write(byte[] state) throws IOException;

  /** Sets the position of later writes, and of the marker that this instance has written. */
  void setPosition(long syncedPosition) throws IOException;

  /** Returns why the last write left no marker, or null. */
  @Nullable String getFailure();
}
