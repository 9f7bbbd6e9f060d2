package lockstep.client.connection;

import java.util.concurrent.TimeUnit;
import lockstep.protocol.ClientFrame;
import lockstep.protocol.ClientMessage;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.wire.WireWriter;

/**
 * Packs a client's messages into frames, with a window of one frame if the cluster has many
 * clients: after a frame, messages wait for one round trip. A caller that waits for each result is
 * never delayed, concurrent callers share frames, and a slow or congested network gets fewer
 * packets. journal/data-path.md has the measurements.
 */
final class FrameWindow {
  /** Timers are no finer than this, so a shorter round trip ends with the server's next frame. */
  private static final long TIMER_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A frame of this size costs little per message, and does not wait. */
  private static final int FULL_FRAME_BYTES = 16 * 1024;

  private final EventLoop loop;
  private final Connection connection;
  private final ClientFrame frame = new ClientFrame();
  private final WireWriter encodedFrame = new WireWriter();
  private final Runnable endOfCycleTask = this::handleEndOfCycle;
  private final Runnable timeoutTask = this::handleTimeout;
  private long lastFrameNanos;

  /** The shorter of the last two heartbeats' round trips, which ignores a pause of either side. */
  private long roundTripNanos;

  private long lastSampleNanos;
  private long heartbeatNanos;
  private boolean isHeartbeatUnanswered;
  private boolean isLimited;
  private boolean isFrameUnanswered;
  private boolean isEndOfCycleQueued;
  private boolean isTimeoutScheduled;

  FrameWindow(EventLoop loop, Connection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  /** Returns whether the server has sent nothing since the last frame. */
  boolean isFrameUnanswered() {
    return isFrameUnanswered;
  }

  /** Without a limit, messages leave at the end of the loop's cycle. */
  void setLimited(boolean limited) {
    isLimited = limited;
  }

  void send(ClientMessage message) {
    boolean isFirst = frame.size() == 0;
    frame.add(message);
    if (frame.size() >= FULL_FRAME_BYTES) {
      flush();
    } else if (isFirst) {
      queueEndOfCycle();
    }
  }

  void sendHeartbeat() {
    send(new ClientMessage.Heartbeat());
    flush();
    if (!isHeartbeatUnanswered) {
      isHeartbeatUnanswered = true;
      heartbeatNanos = lastFrameNanos;
    }
  }

  void handleHeartbeatReply() {
    if (isHeartbeatUnanswered) {
      isHeartbeatUnanswered = false;
      long sampleNanos = Math.min(loop.nanoTime() - heartbeatNanos, MAX_ROUND_TRIP_NANOS);
      roundTripNanos = Math.min(sampleNanos, lastSampleNanos);
      lastSampleNanos = sampleNanos;
    }
  }

  /** Reports a frame from the server. */
  void handleAnswer() {
    isFrameUnanswered = false;
    if (frame.size() > 0) {
      queueEndOfCycle();
    }
  }

  /** Sends the waiting messages now. */
  void flush() {
    if (frame.size() > 0) {
      frame.moveTo(encodedFrame);
      connection.send(encodedFrame.getBuffer(), encodedFrame.size());
      encodedFrame.clear();
      isFrameUnanswered = true;
      lastFrameNanos = loop.nanoTime();
    }
  }

  private void queueEndOfCycle() {
    if (!isEndOfCycleQueued) {
      isEndOfCycleQueued = true;
      loop.executeAtEndOfCycle(endOfCycleTask);
    }
  }

  private void handleEndOfCycle() {
    isEndOfCycleQueued = false;
    flushIfAllowed();
  }

  private void handleTimeout() {
    isTimeoutScheduled = false;
    flushIfAllowed();
  }

  private void flushIfAllowed() {
    boolean isWindowFull =
        isLimited && (isFrameUnanswered || roundTripNanos > TIMER_RESOLUTION_NANOS);
    long delayNanos =
        isWindowFull
            ? lastFrameNanos + Math.max(roundTripNanos, TIMER_RESOLUTION_NANOS) - loop.nanoTime()
            : 0;
    if (delayNanos <= 0) {
      flush();
    } else if (!isTimeoutScheduled && frame.size() > 0) {
      isTimeoutScheduled = true;
      loop.schedule(delayNanos, timeoutTask);
    }
  }
}
