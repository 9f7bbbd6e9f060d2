package lockstep.peer;

import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.Limits;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.MessageSender;
import lockstep.transport.Network;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** One outbound connection to a peer, confined to one event loop. It is never reopened. */
public final class PeerConnection<M> implements ConnectionHandler {
  /** Unsent bytes at which the connection is closed; Raft and the links then resend. */
  private static final long MAX_QUEUED_BYTES = 256L << 20;

  /** Receives the events of the connection, until it is closed from this side. */
  public interface Listener {
    /** The peer has accepted the handshake. */
    void handleReady();

    void handleFrame(WireReader frame);

    default void handleClose(String reason) {}
  }

  private final EventLoop loop;
  private final Codec<M> codec;
  private final Listener listener;
  private final PeerHello hello;

  private @Nullable Connection connection;
  private @Nullable MessageSender<M> sender;
  private boolean isClosed;

  public PeerConnection(
      EventLoop loop, PeerDirectory directory, Peer peer, Codec<M> codec, Listener listener) {
    this.loop = loop;
    this.codec = codec;
    this.listener = listener;
    this.hello = directory.createHello(peer.getNodeId());
  }

  /** Starts connecting, and returns this. */
  public PeerConnection<M> open(Network network, Peer peer, int lane) {
    network.connect(peer.getAddress(), lane, loop, this);
    return this;
  }

  String getPeerIpAddress() {
    return connection == null ? "" : connection.getPeerIpAddress();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Sends {@code message}, or drops it if the connection is not ready. */
  public void send(M message) {
    if (sender != null) {
      sender.send(message);
    }
  }

  void setMinFrameInterval(long nanos) {
    if (sender != null) {
      sender.setMinFrameInterval(nanos);
    }
  }

  /** Closes the connection if the peer has stopped reading from it. */
  public void closeIfOverloaded() {
    if (connection != null && isOverloaded(connection)) {
      close();
    }
  }

  static boolean isOverloaded(Connection connection) {
    return connection.getQueuedBytes() > MAX_QUEUED_BYTES;
  }

  public void close() {
    isClosed = true;
    sender = null;
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void handleOpen(Connection opened) {
    connection = opened;
    if (isClosed) {
      opened.close();
      return;
    }
    long clusterId = hello.descriptor().clusterId();
    byte[] handshake =
        Handshake.CODEC.encode(
            new Handshake(Limits.PROTOCOL_VERSION, Handshake.Role.NODE, clusterId));
    opened.send(handshake, handshake.length);
    byte[] encodedHello = PeerHello.CODEC.encode(hello);
    opened.send(encodedHello, encodedHello.length);
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    WireReader reader = new WireReader(frame, 0, length);
    if (isClosed || connection == null) {
      return;
    }
    if (sender != null) {
      listener.handleFrame(reader);
    } else if (HandshakeReply.CODEC.read(reader) instanceof HandshakeReply.Refused refused) {
      handleClose("refused: " + refused.reason());
    } else {
      sender = new MessageSender<>(loop, connection, codec);
      listener.handleReady();
    }
  }

  @Override
  public void handleClose(String reason) {
    if (!isClosed) {
      close();
      listener.handleClose(reason);
    }
  }
}
