package lockstep.transport;

import lockstep.wire.Codec;
import lockstep.wire.WireWriter;

/**
 * Packs the messages that one event loop sends on a connection into frames. A frame is the
 * concatenation of its messages, and leaves when the loop has finished its current work.
 */
public final class MessageSender<M> {
  private static final int FLUSH_THRESHOLD_BYTES = 256 * 1024;

  private final EventLoop loop;
  private final Connection connection;
  private final Codec<M> codec;
  private final WireWriter frame = new WireWriter();
  private final Runnable flushTask = this::runScheduledFlush;
  private boolean isFlushScheduled;

  public MessageSender(EventLoop loop, Connection connection, Codec<M> codec) {
    this.loop = loop;
    this.connection = connection;
    this.codec = codec;
  }

  /** Adds {@code message} to the current frame. Must be called on the loop. */
  public void send(M message) {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.executeAtEndOfCycle(flushTask);
    }
    codec.write(frame, message);
    if (frame.size() >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
  }

  /** Sends the current frame now, if it has any message. Must be called on the loop. */
  public void flush() {
    if (frame.size() > 0) {
      connection.send(frame.getBuffer(), frame.size());
      frame.clear();
    }
  }

  private void runScheduledFlush() {
    isFlushScheduled = false;
    flush();
  }
}
