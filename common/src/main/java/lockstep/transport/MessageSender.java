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
  private long minFrameIntervalNanos;
  private long lastFlushNanos;
  private int messageCount;

  /** Stays true after an early {@link #flush}: a second timer would double the rate of frames. */
  private boolean isFlushScheduled;

  public MessageSender(EventLoop loop, Connection connection, Codec<M> codec) {
    this.loop = loop;
    this.connection = connection;
    this.codec = codec;
  }

  /** Lets a frame collect messages until {@code nanos} after the previous one. The default is 0. */
  public void setMinFrameInterval(long nanos) {
    if (minFrameIntervalNanos == 0) {
      lastFlushNanos = loop.nanoTime() - nanos;
    }
    minFrameIntervalNanos = nanos;
  }

  /** Adds {@code message} to the current frame. Must be called on the loop. */
  public void send(M message) {
    messageCount++;
    if (!isFlushScheduled) {
      scheduleFlush();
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
      loop.countFrame(connection, messageCount);
      messageCount = 0;
      if (minFrameIntervalNanos > 0) {
        lastFlushNanos = loop.nanoTime();
      }
    }
  }

  private void runScheduledFlush() {
    isFlushScheduled = false;
    flush();
  }

  private void scheduleFlush() {
    isFlushScheduled = true;
    long delayNanos =
        minFrameIntervalNanos == 0 ? 0 : lastFlushNanos + minFrameIntervalNanos - loop.nanoTime();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, flushTask);
    } else {
      loop.executeAtEndOfCycle(flushTask);
    }
  }
}
