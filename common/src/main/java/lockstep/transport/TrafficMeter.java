package lockstep.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Classifies what one event loop has sent in the last 20 ms. */
final class TrafficMeter {
  /** The kinds of traffic that call for different ways to poll. */
  enum Pattern {
    /** Single messages on few connections, as from one caller that waits for each result. */
    SERIAL,
    /** Many small frames, which longer cycles would merge. */
    FRAGMENTED,
    /** Many messages in large frames, as from a few callers with many operations in flight. */
    BATCHED,
    OTHER
  }

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** 20,000 messages per second, several times what one caller at a time can cause. */
  private static final int BUSY_MESSAGES_PER_WINDOW = 400;

  /** Messages per frame from which longer cycles would save little. */
  private static final int FULL_FRAME_MESSAGE_COUNT = 32;

  /** A leader answers one client and replicates to two followers. */
  private static final int MAX_SERIAL_CONNECTION_COUNT = 3;

  private final List<Connection> connections = new ArrayList<>();
  private long windowStartNanos = System.nanoTime();
  private long messageCount;
  private long frameCount;
  private boolean isConcurrent;
  private Pattern pattern = Pattern.OTHER;

  void countFrame(Connection connection, int frameMessageCount) {
    frameCount++;
    messageCount += frameMessageCount;
    if (connections.size() <= MAX_SERIAL_CONNECTION_COUNT && !connections.contains(connection)) {
      connections.add(connection);
    }
  }

  void reportConcurrency() {
    isConcurrent = true;
  }

  Pattern getPattern(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      pattern = classifyWindow(nowNanos - windowStartNanos);
      windowStartNanos = nowNanos;
      messageCount = 0;
      frameCount = 0;
      isConcurrent = false;
      connections.clear();
    }
    return pattern;
  }

  private Pattern classifyWindow(long windowNanos) {
    if (messageCount * WINDOW_NANOS >= BUSY_MESSAGES_PER_WINDOW * windowNanos) {
      return messageCount < FULL_FRAME_MESSAGE_COUNT * frameCount
          ? Pattern.FRAGMENTED
          : Pattern.BATCHED;
    }
    // Heartbeats add a few messages to the frames of a serial caller.
    boolean areFramesSingle = messageCount <= frameCount + Math.max(frameCount / 4, 16);
    return areFramesSingle && !isConcurrent && connections.size() <= MAX_SERIAL_CONNECTION_COUNT
        ? Pattern.SERIAL
        : Pattern.OTHER;
  }
}
