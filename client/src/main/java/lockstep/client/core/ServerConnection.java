package lockstep.client.core;

import java.util.Objects;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.Limits;
import lockstep.protocol.ServerMessage;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.MessageSender;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** One attempt to connect to a server, and the connection that results. */
final class ServerConnection implements ConnectionHandler {
  /** Heartbeat intervals without a frame after which the connection is replaced. */
  static final int MAX_SILENT_INTERVALS = 4;

  /** The same for a socket that has not opened; a new attempt avoids TCP's growing backoff. */
  private static final int MAX_CONNECTING_INTERVALS = 2;

  private static final Codec<ClientMessage> CLIENT_CODEC = Codec.of(ClientMessage.class);
  private static final Codec<ServerMessage> SERVER_CODEC = Codec.of(ServerMessage.class);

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
  private @Nullable Connection connection;
  private @Nullable MessageSender<ClientMessage> sender;
  private HandshakeReply.@Nullable Accepted server;
  private final FrameSpacing spacing = new FrameSpacing();
  private int silentIntervalCount;
  private long lastQueuedBytes;
  private boolean isClosed;

  ServerConnection(EventLoop loop, long expectedClusterId, Listener listener) {
    this.loop = loop;
    this.expectedClusterId = expectedClusterId;
    this.listener = listener;
  }

  int getNodeId() {
    return Objects.requireNonNull(server, "server").nodeId();
  }

  void send(ClientMessage message) {
    Objects.requireNonNull(sender, "sender").send(message);
  }

  @Override
  public void handleOpen(Connection opened) {
    if (isClosed) {
      opened.close();
      return;
    }
    connection = opened;
    sender = new MessageSender<>(loop, opened, CLIENT_CODEC);
    WireWriter frame = new WireWriter();
    Handshake.CODEC.write(
        frame, new Handshake(Limits.PROTOCOL_VERSION, Handshake.Role.CLIENT, expectedClusterId));
    opened.send(frame.getBuffer(), frame.size());
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    silentIntervalCount = 0;
    WireReader reader = new WireReader(frame, 0, length);
    if (server == null && !isClosed) {
      handleHandshakeReply(HandshakeReply.CODEC.read(reader));
    }
    while (!isClosed && reader.hasRemaining()) {
      ServerMessage message = SERVER_CODEC.read(reader);
      if (message instanceof ServerMessage.HeartbeatReply reply && sender != null) {
        sender.setMinFrameInterval(
            spacing.handleReply(loop.nanoTime(), reply.frameSpacingMicros()));
      }
      listener.handleMessage(this, message);
    }
  }

  private void handleHandshakeReply(HandshakeReply reply) {
    if (reply instanceof HandshakeReply.Accepted accepted) {
      String objection = listener.checkServer(accepted);
      if (objection == null) {
        server = accepted;
      } else {
        close(objection);
      }
    } else {
      close(((HandshakeReply.Refused) reply).reason());
    }
  }

  /**
   * Sends a heartbeat, or closes a silent connection. Silence is counted in calls and not in time,
   * so that a pause of this process is not taken for a failure of the server.
   */
  void handleHeartbeatInterval() {
    long queuedBytes = connection == null ? 0 : connection.getQueuedBytes();
    boolean isUploading = queuedBytes < lastQueuedBytes;
    lastQueuedBytes = queuedBytes;
    silentIntervalCount = isUploading ? 0 : silentIntervalCount + 1;
    if (connection == null && silentIntervalCount > MAX_CONNECTING_INTERVALS) {
      close("the connection attempt timed out");
    } else if (silentIntervalCount > MAX_SILENT_INTERVALS) {
      close("the server does not answer");
    } else if (server != null && sender != null) {
      sender.send(new ClientMessage.Heartbeat());
      sender.flush();
      spacing.handleHeartbeat(loop.nanoTime());
    }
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
    if (sender != null && connection != null) {
      sender.flush();
      connection.close();
    }
    listener.handleClosed(this, reason);
  }
}
