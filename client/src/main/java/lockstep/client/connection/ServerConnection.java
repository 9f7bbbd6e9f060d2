package lockstep.client.connection;

import java.util.List;
import java.util.Objects;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.ReplyRun;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ServerMessage.GatewayStatus;
import lockstep.protocol.ShardRoute;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.wire.FormatVersion;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to connect to a server, and the connection that results. Silence is counted in ticks
 * and not in time, so that a pause of this process is not taken for a failure of the server.
 */
public final class ServerConnection implements ConnectionHandler {
  /** Ticks after an unanswered frame from which the server is avoided as a gateway. */
  private static final int SUSPECT_TICK_COUNT = 3;

  /** Ticks after an unanswered frame from which the connection is replaced. */
  private static final int MAX_SILENT_TICK_COUNT = 4 * ConnectionPool.TICKS_PER_HEARTBEAT;

  /** The same for a socket that has not opened; a new attempt avoids TCP's growing backoff. */
  private static final int MAX_CONNECTING_TICK_COUNT = 2 * ConnectionPool.TICKS_PER_HEARTBEAT;

  /** Receives the events of a connection. */
  interface Listener {
    /** Returns why the server is unacceptable, or null. */
    @Nullable String checkServer(HandshakeReply.Accepted server);

    void handleMessage(ServerConnection source, ServerMessage message);

    void handleClosed(ServerConnection connection, String reason);
  }

  private final EventLoop loop;
  private final long expectedClusterId;
  private final Listener listener;
  private final ReplyRun replies = new ReplyRun();
  private @Nullable Connection connection;
  private @Nullable FrameWindow window;
  private HandshakeReply.@Nullable Accepted server;

  /** By shard, the last route that this server has announced. */
  private @Nullable ShardRoute[] routes = {};

  private GatewayStatus status = new GatewayStatus(false, List.of(), false);
  private int silentTickCount;
  private long lastQueuedBytes;
  private boolean isRefused;
  private boolean isClosed;

  ServerConnection(EventLoop loop, long expectedClusterId, Listener listener) {
    this.loop = loop;
    this.expectedClusterId = expectedClusterId;
    this.listener = listener;
  }

  public int getNodeId() {
    return Objects.requireNonNull(server, "server").nodeId();
  }

  public GatewayStatus getStatus() {
    return status;
  }

  /** Returns whether the server answered, and one side did not accept the other. */
  boolean isRefused() {
    return isRefused;
  }

  boolean isSuspect() {
    return silentTickCount >= SUSPECT_TICK_COUNT;
  }

  /** Returns the node to which the server forwards messages for {@code shard}, or null. */
  public @Nullable Integer findLeader(int shard) {
    ShardRoute route = routes[shard];
    return route == null ? null : route.leader();
  }

  /** Stores {@code route}, and returns whether its term or its leader is new. */
  public boolean updateRoute(ShardRoute route) {
    ShardRoute previous = routes[route.shard()];
    routes[route.shard()] = route;
    return previous == null
        || previous.term() != route.term()
        || !Objects.equals(previous.leader(), route.leader());
  }

  public void send(ClientMessage message) {
    Objects.requireNonNull(window, "window").send(message);
  }

  @Override
  public void handleOpen(Connection opened) {
    if (isClosed) {
      opened.close();
      return;
    }
    connection = opened;
    window = new FrameWindow(loop, opened);
    byte[] frame =
        Handshake.CODEC.encode(
            new Handshake(FormatVersion.SUPPORTED, Handshake.Role.CLIENT, expectedClusterId));
    opened.send(frame, frame.length);
  }

  @Override
  public void handlePartialFrame(int frameBytes) {
    silentTickCount = 0;
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    silentTickCount = 0;
    FrameWindow openWindow = Objects.requireNonNull(window, "window");
    openWindow.handleAnswer();
    WireReader reader = new WireReader(frame, 0, length);
    if (server == null && !isClosed) {
      handleHandshakeReply(HandshakeReply.CODEC.read(reader));
    }
    while (!isClosed && reader.hasRemaining()) {
      ServerMessage message = replies.read(reader);
      if (message instanceof GatewayStatus newStatus) {
        status = newStatus;
        openWindow.setLimited(!status.acceptsDirectTraffic());
      } else if (message instanceof ServerMessage.HeartbeatReply) {
        openWindow.handleHeartbeatReply();
      }
      listener.handleMessage(this, message);
    }
  }

  private void handleHandshakeReply(HandshakeReply reply) {
    if (reply instanceof HandshakeReply.Accepted accepted) {
      String objection = listener.checkServer(accepted);
      if (objection == null) {
        server = accepted;
        routes = new ShardRoute[accepted.shardCount()];
      } else {
        isRefused = true;
        close(objection);
      }
    } else {
      isRefused = true;
      close(((HandshakeReply.Refused) reply).reason());
    }
  }

  /** Asks a silent server for an answer, since not every message has one, or gives up on it. */
  void handleTick(boolean isHeartbeatDue) {
    long queuedBytes = connection == null ? 0 : connection.getQueuedBytes();
    boolean isUploading = queuedBytes < lastQueuedBytes;
    lastQueuedBytes = queuedBytes;
    FrameWindow readyWindow = server == null ? null : window;
    boolean isWaiting = readyWindow == null || readyWindow.isFrameUnanswered();
    silentTickCount = isWaiting && !isUploading ? silentTickCount + 1 : 0;
    if (connection == null && silentTickCount > MAX_CONNECTING_TICK_COUNT) {
      close("the connection attempt timed out");
    } else if (silentTickCount > MAX_SILENT_TICK_COUNT) {
      close("the server does not answer");
    } else if (readyWindow != null
        && (isHeartbeatDue || silentTickCount == SUSPECT_TICK_COUNT - 1)) {
      readyWindow.sendHeartbeat();
    }
  }

  @Override
  public void handleTlsRefusal() {
    isRefused = true;
  }

  @Override
  public void handleClose(String reason) {
    close(reason);
  }

  void close(String reason) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (window != null && connection != null) {
      window.flush();
      connection.close();
    }
    listener.handleClosed(this, reason);
  }
}
