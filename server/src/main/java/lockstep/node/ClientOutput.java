package lockstep.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import lockstep.protocol.ServerMessage;
import lockstep.transport.Connection;
import lockstep.transport.MessageSender;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * What a node has yet to send to one client. Messages are encoded only as fast as the client reads;
 * until then they share their values with the shard's state. Thread-safe.
 */
final class ClientOutput {
  /** Unsent bytes above which messages wait unencoded, reads wait, and watch events collapse. */
  private static final long CONGESTED_BYTES = 8L << 20;

  /** Waiting bytes above which the client's further messages are not handled. */
  private static final long OVERLOADED_BYTES = 32L << 20;

  /** Waiting bytes above which the connection is closed; the client then attaches again. */
  private static final long MAX_WAITING_BYTES = 256L << 20;

  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  static final Codec<ServerMessage> CODEC = Codec.of(ServerMessage.class);

  private final Connection connection;
  private final BooleanSupplier isOpen;
  private final Runnable onStalled;

  /** Element {@code i} is used only by loop {@code i}. */
  private final @Nullable Lane[] lanes;

  /** The size of the messages that wait for a commit or in a lane. */
  private final AtomicLong waitingBytes = new AtomicLong();

  private volatile long lastProgressNanos;

  ClientOutput(
      Connection connection,
      int loopCount,
      long nowNanos,
      BooleanSupplier isOpen,
      Runnable onStalled) {
    this.connection = connection;
    this.isOpen = isOpen;
    this.onStalled = onStalled;
    lanes = new Lane[loopCount];
    lastProgressNanos = nowNanos;
  }

  boolean isCongested() {
    return connection.getQueuedBytes() + waitingBytes.get() > CONGESTED_BYTES;
  }

  boolean isOverloaded() {
    return waitingBytes.get() > OVERLOADED_BYTES;
  }

  /** Returns when a message that had waited for the client was last sent. */
  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  void addWaitingBytes(long bytes) {
    waitingBytes.addAndGet(bytes);
  }

  /** Sends {@code message} after the earlier ones of {@code loop}, the calling one. */
  void send(ShardLoop loop, ServerMessage message) {
    Lane lane = lanes[loop.getIndex()];
    if (lane == null) {
      lane = new Lane(loop);
      lanes[loop.getIndex()] = lane;
    }
    lane.send(message);
  }

  private boolean isSocketFull() {
    return connection.getQueuedBytes() > CONGESTED_BYTES;
  }

  private final class Lane {
    private final ShardLoop loop;
    private final MessageSender<ServerMessage> sender;
    private final ArrayDeque<ServerMessage> backlog = new ArrayDeque<>(0);
    private long backlogStartNanos;

    Lane(ShardLoop loop) {
      this.loop = loop;
      sender = new MessageSender<>(loop.getEventLoop(), connection, CODEC);
    }

    void send(ServerMessage message) {
      if (backlog.isEmpty()) {
        if (!isSocketFull()) {
          sender.send(message);
          return;
        }
        backlogStartNanos = loop.nanoTime();
        loop.schedule(ClientSession.RETRY_DELAY_NANOS, this::sendBacklog);
      }
      backlog.add(message);
      if (waitingBytes.addAndGet(MESSAGE_OVERHEAD_BYTES + message.countValueBytes())
          > MAX_WAITING_BYTES) {
        onStalled.run();
      }
    }

    private void sendBacklog() {
      long nowNanos = loop.nanoTime();
      while (!backlog.isEmpty() && !(isOpen.getAsBoolean() && isSocketFull())) {
        ServerMessage message = backlog.remove();
        addWaitingBytes(-MESSAGE_OVERHEAD_BYTES - message.countValueBytes());
        if (isOpen.getAsBoolean()) {
          lastProgressNanos = nowNanos;
          sender.send(message);
        }
      }
      if (!backlog.isEmpty()) {
        if (Math.min(nowNanos - lastProgressNanos, nowNanos - backlogStartNanos)
            > STALL_TIMEOUT_NANOS) {
          onStalled.run();
        }
        loop.schedule(ClientSession.RETRY_DELAY_NANOS, this::sendBacklog);
      }
    }
  }
}
