package lockstep.node;

import java.time.Duration;
import java.util.ArrayDeque;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Limits;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.transport.Connection;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's connection. Its own loop reads it and forwards messages; every loop writes to it.
 * Reading pauses while too many of its messages have not been handled.
 */
final class ClientSession implements Session, ClientEndpoint {
  /** How often a connection that waits for its client or for a shard is checked. */
  static final long RETRY_DELAY_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * Cost of unhandled messages above which reading pauses. A message costs its size plus an
   * overhead.
   */
  private static final long MAX_UNHANDLED_COST = 4L << 20;

  private static final int MESSAGE_OVERHEAD_COST = 128;
  private static final int LIST_ELEMENT_COST = 64;

  /** A frame of this size holds the largest call, and is accepted whatever the size of the heap. */
  private static final int MIN_FRAME_LIMIT_BYTES = 12 << 20;

  private static final Codec<ClientMessage> INPUT_CODEC = Codec.of(ClientMessage.class);
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientSession.class);

  private final Connection connection;
  private final String host;
  private final ShardLoop homeLoop;
  private final ShardLoops loops;
  private final ClientRegistry registry;
  private final ClientOutput output;

  /** The messages that have been decoded and not handled. */
  private final MemoryAccount unhandled;

  /** The frames that have not been decoded, with all of a frame that is still arriving. */
  private final MemoryAccount undecoded;

  private volatile int reservedFrameBytes;
  private volatile long lastInputNanos;
  private volatile long lastActivityNanos;
  private volatile boolean isOpen = true;

  // Used only on the home loop.
  private final @Nullable ClientInbox[] inboxes;
  private final ArrayDeque<WireReader> unreadFrames = new ArrayDeque<>(0);
  private int partialFrameBytes;
  private boolean isPaused;
  private int frameCount;
  private int reportedFrameCount;

  ClientSession(
      Connection connection,
      ShardLoop homeLoop,
      ShardLoops loops,
      ClientRegistry registry,
      MemoryBudget memory) {
    this.connection = connection;
    this.homeLoop = homeLoop;
    this.loops = loops;
    this.registry = registry;
    host = connection.getPeerIpAddress();
    int loopCount = loops.getLoops().size();
    inboxes = new ClientInbox[loopCount];
    lastActivityNanos = homeLoop.readClock();
    unhandled = memory.openAccount(MemoryBudget.Use.INPUTS);
    undecoded = memory.openAccount(MemoryBudget.Use.INPUTS);
    output =
        new ClientOutput(
            connection,
            memory,
            loopCount,
            lastActivityNanos,
            this::isOpen,
            () -> disconnect("it does not read its replies"));
  }

  @Override
  public void handleFrame(WireReader frame) {
    lastActivityNanos = homeLoop.readClock();
    frameCount++;
    if (partialFrameBytes > 0) {
      undecoded.addBytes(-reservedFrameBytes);
      reservedFrameBytes = 0;
      partialFrameBytes = 0;
    }
    if (homeLoop.getHosts().isEmpty()) {
      // Such a loop sends only heartbeat replies itself, and would spin as if for a serial caller.
      homeLoop.getEventLoop().reportConcurrency();
    }
    if (!isPaused && !readMessages(frame)) {
      pauseReading();
    }
    if (frame.hasRemaining()) {
      WireReader remainder = frame.copyRemainder();
      undecoded.addBytes(remainder.getBuffer().length);
      unreadFrames.add(remainder);
    }
  }

  @Override
  public void handlePartialFrame(int frameBytes) {
    lastInputNanos = homeLoop.readClock();
    partialFrameBytes = frameBytes;
    long limitBytes = Math.max(MIN_FRAME_LIMIT_BYTES, undecoded.getPool().getLimitBytes());
    if (frameBytes > limitBytes) {
      disconnect("its frame has " + frameBytes + " bytes, and the limit is " + limitBytes);
    } else if (!isPaused && !tryReserveFrame()) {
      pauseReading();
    }
  }

  /** A frame is reserved whole, because frames that are all half read could never be released. */
  private boolean tryReserveFrame() {
    if (partialFrameBytes > reservedFrameBytes) {
      if (!undecoded.canAdd(partialFrameBytes)) {
        return false;
      }
      undecoded.addBytes(partialFrameBytes);
      lastInputNanos = homeLoop.readClock();
      reservedFrameBytes = partialFrameBytes;
    }
    return true;
  }

  private void pauseReading() {
    isPaused = true;
    connection.setReadingPaused(true);
    homeLoop.schedule(RETRY_DELAY_NANOS, this::resumeReading);
  }

  /** Disconnects a client that has stopped reading, or has stopped within a frame. Thread-safe. */
  void handleTick(long nowNanos) {
    output.handleTick(nowNanos);
    if (reservedFrameBytes > 0
        && nowNanos - lastInputNanos > ClientOutput.getStallTimeoutNanos(undecoded)) {
      disconnect("it has stopped sending within a frame");
    }
  }

  /** Returns false if it stopped at the limit of unhandled messages. */
  private boolean readMessages(WireReader frame) {
    frame.setMaxListLength(Limits.MAX_CLIENT_LIST_LENGTH);
    while (frame.hasRemaining()) {
      if (isBacklogged()) {
        return false;
      }
      int startOffset = frame.getOffset();
      int startElementCount = frame.getListElementCount();
      if (INPUT_CODEC.read(frame) instanceof ClientMessage.ShardMessage message) {
        routeMessage(
            message,
            MESSAGE_OVERHEAD_COST
                + (frame.getOffset() - startOffset)
                + LIST_ELEMENT_COST * (frame.getListElementCount() - startElementCount));
      } else {
        answerHeartbeat();
      }
    }
    return true;
  }

  /** The messages that a client has yet to read show as well that this node is alive. */
  private void answerHeartbeat() {
    reportFrameCount();
    if (!output.isOverloaded() || connection.getQueuedBytes() == 0) {
      send(homeLoop, new ServerMessage.HeartbeatReply(registry.traffic.computeSpacingMicros()));
    }
  }

  /** A closed connection reports 0, also if its remaining frames hold heartbeats. */
  private void reportFrameCount() {
    int count = isOpen ? frameCount : 0;
    registry.traffic.replaceFrameCount(reportedFrameCount, count);
    reportedFrameCount = count;
    frameCount = 0;
  }

  private void routeMessage(ClientMessage.ShardMessage message, int cost) {
    ShardLoop owner = loops.getOwner(message.shard());
    ClientInbox inbox = getInbox(owner);
    unhandled.addBytes(cost);
    if (owner == homeLoop) {
      inbox.addMessage(message, cost);
    } else {
      homeLoop.forward(owner, () -> inbox.addMessage(message, cost));
    }
  }

  private ClientInbox getInbox(ShardLoop loop) {
    ClientInbox inbox = inboxes[loop.getIndex()];
    if (inbox == null) {
      inbox = new ClientInbox(this, output, loop, loops);
      inboxes[loop.getIndex()] = inbox;
    }
    return inbox;
  }

  /** Releases the cost of a message that a shard has handled. Thread-safe. */
  void markHandled(int cost) {
    unhandled.addBytes(-cost);
  }

  private boolean isBacklogged() {
    return unhandled.getBytes() > MAX_UNHANDLED_COST || unhandled.isFull();
  }

  private void resumeReading() {
    // The client's heartbeats are not being read, so it counts as active unless it is the cause.
    if (isOpen
        && (!output.isOverloaded() || output.getLastProgressNanos() - lastActivityNanos > 0)) {
      lastActivityNanos = homeLoop.nanoTime();
    }
    try {
      while (!unreadFrames.isEmpty() && readMessages(unreadFrames.element())) {
        undecoded.addBytes(-unreadFrames.remove().getBuffer().length);
      }
    } catch (MalformedDataException malformed) {
      disconnect("it sent a malformed frame: " + malformed.getMessage());
      unreadFrames.clear();
      undecoded.close();
      return;
    }
    isPaused = !unreadFrames.isEmpty() || (isOpen && !tryReserveFrame());
    if (isPaused) {
      homeLoop.schedule(RETRY_DELAY_NANOS, this::resumeReading);
    } else {
      connection.setReadingPaused(false);
    }
  }

  @Override
  public void handleClose() {
    lastActivityNanos = homeLoop.readClock();
    isOpen = false;
    reportFrameCount();
    undecoded.addBytes(-reservedFrameBytes);
    reservedFrameBytes = 0;
    output.handleClose();
    registry.unregister(this);
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public long getLastActivityNanos() {
    return lastActivityNanos;
  }

  @Override
  public boolean isCongested() {
    return output.isCongested();
  }

  @Override
  public String getHost() {
    return host;
  }

  @Override
  public void addHeldBytes(long bytes) {
    output.addWaitingBytes(bytes);
  }

  /** Sends {@code message} after the earlier ones of {@code loop}, the calling one. */
  void send(ShardLoop loop, ServerMessage message) {
    if (isOpen) {
      output.send(loop, message);
    }
  }

  /** Sends {@code message} in a frame of its own. Thread-safe. */
  void sendNow(ServerMessage message) {
    byte[] frame = ClientOutput.CODEC.encode(message);
    connection.send(frame, frame.length);
  }

  private void disconnect(String reason) {
    if (isOpen) {
      isOpen = false;
      LOGGER.warn("disconnecting a client at {}, because {}", host, reason);
      connection.close();
    }
  }
}
