package lockstep.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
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
  /** Unsent bytes above which messages wait unencoded, and reads and watch events wait. */
  private static final long CONGESTED_BYTES = 8L << 20;

  /** Waiting bytes above which the client's further messages are not handled. */
  private static final long OVERLOADED_BYTES = 32L << 20;

  /** Waiting bytes above which the connection is closed; the client then attaches again. */
  private static final long MAX_WAITING_BYTES = 256L << 20;

  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /** The stall timeout of a connection that holds memory of an exhausted pool. */
  private static final long SHORT_STALL_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  static final Codec<ServerMessage> CODEC = Codec.of(ServerMessage.class);

  private final Connection connection;
  private final BooleanSupplier isOpen;
  private final Runnable onStalled;

  /** Element {@code i} is used only by loop {@code i}. */
  private final @Nullable Lane[] lanes;

  /** The messages that wait for a commit or in a lane. */
  private final MemoryAccount waiting;

  /** The frames that the socket had not accepted when it was last measured. */
  private final MemoryAccount queued;

  private volatile boolean hasProgressed;
  private volatile long lastProgressNanos;

  ClientOutput(
      Connection connection,
      MemoryBudget memory,
      int loopCount,
      long nowNanos,
      BooleanSupplier isOpen,
      Runnable onStalled) {
    this.connection = connection;
    this.isOpen = isOpen;
    this.onStalled = onStalled;
    waiting = memory.openAccount(MemoryBudget.Use.OUTPUTS);
    queued = memory.openAccount(MemoryBudget.Use.SOCKET_BUFFERS);
    lanes = new Lane[loopCount];
    lastProgressNanos = nowNanos;
  }

  /** Returns how long a connection may make no progress while it holds {@code account}. */
  static long getStallTimeoutNanos(MemoryAccount account) {
    return account.isFull() && account.getPool().isExhausted()
        ? SHORT_STALL_TIMEOUT_NANOS
        : STALL_TIMEOUT_NANOS;
  }

  boolean isCongested() {
    return measureQueuedBytes() + waiting.getBytes() > CONGESTED_BYTES
        || queued.isFull()
        || waiting.isOverShare(waiting.getBytes() * (OVERLOADED_BYTES / CONGESTED_BYTES))
        || waiting.getPool().isExhausted();
  }

  boolean isOverloaded() {
    return waiting.getBytes() > OVERLOADED_BYTES || waiting.isFull();
  }

  /** Returns the last tick before which the socket had accepted a frame or had none to accept. */
  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  void addWaitingBytes(long bytes) {
    waiting.addBytes(bytes);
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

  /** Disconnects a client that has stopped reading. Called by one thread. */
  void handleTick(long nowNanos) {
    if (measureQueuedBytes() == 0 || hasProgressed) {
      hasProgressed = false;
      lastProgressNanos = nowNanos;
    } else if (nowNanos - lastProgressNanos
        > Math.min(getStallTimeoutNanos(queued), getStallTimeoutNanos(waiting))) {
      onStalled.run();
    }
  }

  /** The waiting messages stay counted until their loops have dropped them. */
  void handleClose() {
    queued.close();
  }

  private long measureQueuedBytes() {
    long queuedBytes = connection.getQueuedBytes();
    if (queued.setBytes(queuedBytes) > queuedBytes && !hasProgressed) {
      hasProgressed = true;
    }
    return queuedBytes;
  }

  private boolean canEncode(ServerMessage message) {
    return measureQueuedBytes() <= CONGESTED_BYTES && queued.canAdd(message.countValueBytes());
  }

  private final class Lane {
    private final ShardLoop loop;
    private final MessageSender<ServerMessage> sender;
    private final ArrayDeque<ServerMessage> backlog = new ArrayDeque<>(0);

    Lane(ShardLoop loop) {
      this.loop = loop;
      sender = new MessageSender<>(loop.getEventLoop(), connection, CODEC);
    }

    void send(ServerMessage message) {
      if (backlog.isEmpty()) {
        if (canEncode(message)) {
          encode(message);
          return;
        }
        loop.schedule(ClientSession.RETRY_DELAY_NANOS, this::sendBacklog);
      }
      backlog.add(message);
      waiting.addBytes(MESSAGE_OVERHEAD_BYTES + message.countValueBytes());
      if (waiting.getBytes() > MAX_WAITING_BYTES) {
        onStalled.run();
      }
    }

    /** A large value gets a frame of its own, which is counted at once and grows no buffer. */
    private void encode(ServerMessage message) {
      if (message.countValueBytes() < MemoryAccount.GRANULE_BYTES) {
        sender.send(message);
      } else {
        sender.flush();
        byte[] frame = CODEC.encode(message);
        connection.send(frame, frame.length);
        measureQueuedBytes();
      }
    }

    private void sendBacklog() {
      while (!backlog.isEmpty() && (!isOpen.getAsBoolean() || canEncode(backlog.element()))) {
        ServerMessage message = backlog.remove();
        waiting.addBytes(-MESSAGE_OVERHEAD_BYTES - message.countValueBytes());
        if (isOpen.getAsBoolean()) {
          encode(message);
        }
      }
      if (!backlog.isEmpty()) {
        loop.schedule(ClientSession.RETRY_DELAY_NANOS, this::sendBacklog);
      }
    }
  }
}
