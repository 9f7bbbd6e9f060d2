package lockstep.gateway;

import java.time.Duration;
import java.util.ArrayDeque;
import lockstep.exchange.InboundSession;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ClientFrame;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ServerMessage.GatewayStatus;
import lockstep.protocol.ShardRoute;
import lockstep.transport.Connection;
import lockstep.transport.CredentialRole;
import lockstep.transport.EventLoop;
import lockstep.wire.FormatVersion;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's connection to this gateway. It forwards each packet to its leader. Reading pauses
 * while too many of them have not been handled.
 */
public final class ClientConnection implements InboundSession {
  /** How often a client that waits for memory or for a socket is checked. */
  static final long RETRY_DELAY_NANOS = Duration.ofMillis(1).toNanos();

  /** {@linkplain Upstreams#computeCost Cost} of unhandled packets above which reading pauses. */
  private static final long MAX_UNHANDLED_COST = 4L << 20;

  /** Ticks of silence, two heartbeat intervals, after which the client is sent elsewhere. */
  private static final int MAX_SILENT_TICK_COUNT = 20;

  /** A frame of this size holds the largest call, and is accepted whatever the size of the heap. */
  private static final int MIN_FRAME_LIMIT_BYTES = 12 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);

  final long id;
  final String host;
  final ClientFrames frames;
  final Upstreams upstreams;

  private final Gateway gateway;
  private final EventLoop loop;
  private final Connection connection;
  private final int newestVersion;

  /** The frames that have not been decoded, with all of a frame that is still arriving. */
  private final MemoryAccount undecoded;

  private final ArrayDeque<WireReader> unreadFrames = new ArrayDeque<>(0);
  private int partialFrameBytes;
  private int reservedFrameBytes;
  private long lastPartialFrameNanos;
  private int silentTickCount;
  private @Nullable GatewayStatus announcedStatus;
  private int announcedVersion;
  private boolean wasActive;
  private boolean isPaused;
  private boolean isOpen = true;

  ClientConnection(
      long id,
      Connection connection,
      int newestVersion,
      Gateway gateway,
      EventLoop loop,
      MemoryBudget memory) {
    this.id = id;
    this.connection = connection;
    this.newestVersion = newestVersion;
    this.gateway = gateway;
    this.loop = loop;
    host = connection.getPeerIpAddress();
    undecoded = memory.openAccount(MemoryBudget.Use.INPUTS);
    frames = new ClientFrames(connection, () -> gateway.scheduleFlush(this));
    upstreams =
        new Upstreams(
            new ClientEvent.Opened(
                id, host, CredentialRole.parseHolderName(connection.getPeerPrincipal())),
            gateway.getOutbox(),
            memory.openAccount(MemoryBudget.Use.INPUTS));
  }

  @Override
  public void handleFrame(WireReader frame) {
    wasActive = true;
    undecoded.addBytes(-reservedFrameBytes);
    reservedFrameBytes = 0;
    partialFrameBytes = 0;
    if (!isPaused && !readMessages(frame)) {
      pauseReading();
    }
    if (frame.hasRemaining() && isOpen) {
      WireReader remainder = frame.copyRemainder();
      undecoded.addBytes(remainder.getBuffer().length);
      unreadFrames.add(remainder);
    }
  }

  @Override
  public void handlePartialFrame(int frameBytes) {
    wasActive = true;
    lastPartialFrameNanos = loop.nanoTime();
    partialFrameBytes = frameBytes;
    long limitBytes = Math.max(MIN_FRAME_LIMIT_BYTES, undecoded.getPool().getLimitBytes());
    if (frameBytes > limitBytes) {
      disconnect("its frame has " + frameBytes + " bytes, and the limit is " + limitBytes);
    } else if (!isPaused && !tryReserveFrame()) {
      pauseReading();
    }
  }

  /** Drops the messages that have not been forwarded. Idempotent. */
  @Override
  public void handleClose() {
    if (isOpen) {
      isOpen = false;
      unreadFrames.clear();
      undecoded.close();
      // With direct traffic a client has a connection to each leader, which counts it itself.
      if (announcedStatus != null && !announcedStatus.acceptsDirectTraffic()) {
        upstreams.includeNodes(announcedStatus.liveNodeIds());
      }
      upstreams.close();
      gateway.removeClient(this);
    }
  }

  void disconnect(String reason) {
    if (isOpen) {
      LOGGER.warn("disconnecting a client at {}, because {}", host, reason);
      connection.close();
      handleClose();
    }
  }

  /** Sends the replies, and lets their senders continue unless the client reads too slowly. */
  void flush() {
    frames.flush();
    if (isOpen && upstreams.isOutputCreditDue()) {
      loop.schedule(0, this::returnOutputCredit);
    }
  }

  private void returnOutputCredit() {
    if (isOpen && frames.isCongested()) {
      loop.schedule(RETRY_DELAY_NANOS, this::returnOutputCredit);
    } else if (isOpen) {
      upstreams.returnOutputCredit();
    }
  }

  /** Returns whether the client has shown since the last tick that it is alive. */
  boolean handleTick(long nowNanos) {
    if (!frames.isCongested()) {
      upstreams.returnOutputCredit();
      if (isPaused) {
        // Neither side would otherwise hear from the other, since heartbeats are not being read.
        wasActive = true;
        frames.add(new ServerMessage.HeartbeatReply());
      }
    }
    if (reservedFrameBytes > 0
        && nowNanos - lastPartialFrameNanos > StallTimeout.getNanos(undecoded)) {
      disconnect("it has stopped sending within a frame");
    }
    boolean isActive = wasActive && isOpen;
    wasActive = false;
    silentTickCount = isActive ? 0 : Math.min(silentTickCount + 1, MAX_SILENT_TICK_COUNT);
    return isActive;
  }

  /**
   * A client whose frames do not arrive cannot tell, as long as it receives any. This gateway is
   * then unavailable to it, so that it changes to another before its deliveries expire.
   */
  void announceStatus(GatewayStatus status) {
    GatewayStatus current =
        silentTickCount < MAX_SILENT_TICK_COUNT
            ? status
            : new GatewayStatus(false, status.liveNodeIds(), status.acceptsDirectTraffic());
    if (!current.equals(announcedStatus)) {
      announcedStatus = current;
      frames.add(current);
    }
  }

  void announceVersion(int clusterVersion) {
    int version = Math.min(clusterVersion, newestVersion);
    if (version >= FormatVersion.VERSION_5 && version > announcedVersion) {
      announcedVersion = version;
      frames.add(new ServerMessage.ClusterVersion(version));
    }
  }

  /** Returns false if it stopped at the limit of unhandled messages. */
  private boolean readMessages(WireReader frame) {
    while (frame.hasRemaining() && isOpen) {
      if (upstreams.isBacklogged(MAX_UNHANDLED_COST)) {
        return false;
      }
      int shard = ClientFrame.readShard(frame);
      if (shard != ClientFrame.HEARTBEAT) {
        int length = frame.readVarInt();
        forward(shard, frame.getBuffer(), frame.skip(length), length);
      } else if (!frames.isCongested()) {
        // The messages that a client has yet to read show as well that this node is alive.
        frames.add(new ServerMessage.HeartbeatReply());
      }
    }
    return true;
  }

  private void forward(int shard, byte[] buffer, int offset, int length) {
    ShardRoute route = gateway.getRoute(shard);
    if (route.leader() != null) {
      upstreams.forward(route.leader(), shard, buffer, offset, length);
    } else if (!frames.isCongested()) {
      // A client that gets no refusal still gets the route of the next leader.
      frames.add(new ServerMessage.NotLeader(shard));
    }
  }

  /** A frame is reserved whole, because frames that are all half read could never be released. */
  private boolean tryReserveFrame() {
    if (partialFrameBytes > reservedFrameBytes) {
      if (!undecoded.canAdd(partialFrameBytes)) {
        return false;
      }
      undecoded.addBytes(partialFrameBytes);
      lastPartialFrameNanos = loop.nanoTime();
      reservedFrameBytes = partialFrameBytes;
    }
    return true;
  }

  private void pauseReading() {
    isPaused = true;
    connection.setReadingPaused(true);
    loop.schedule(RETRY_DELAY_NANOS, this::resumeReading);
  }

  private void resumeReading() {
    try {
      while (!unreadFrames.isEmpty() && readMessages(unreadFrames.element()) && isOpen) {
        undecoded.addBytes(-unreadFrames.remove().getBuffer().length);
      }
    } catch (MalformedDataException malformed) {
      disconnect("it sent a malformed frame: " + malformed.getMessage());
    }
    isPaused = isOpen && (!unreadFrames.isEmpty() || !tryReserveFrame());
    if (isPaused) {
      loop.schedule(RETRY_DELAY_NANOS, this::resumeReading);
    } else if (isOpen) {
      connection.setReadingPaused(false);
    }
  }
}
