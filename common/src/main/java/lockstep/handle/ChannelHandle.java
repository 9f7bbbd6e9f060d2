package lockstep.handle;

import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/** The operations on a channel that a shipped function can name. */
public interface ChannelHandle extends Handle {
  /** Finishes the delivery of {@code value} that the client holds. */
  void acknowledge(@Nullable Object value);

  /**
   * Puts {@code value} when the running transaction commits, or outside a transaction at once,
   * waiting while the buffer is full. Returns false if the channel is closed.
   */
  boolean putInTransaction(Object value);

  /** Removes the channel with its values. A shipped function cannot do this. */
  void delete();
}
