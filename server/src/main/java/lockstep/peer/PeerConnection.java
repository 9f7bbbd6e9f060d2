package lockstep.peer;

import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.transport.Address;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** One outbound connection to a peer, confined to one event loop. It is never reopened. */
final class PeerConnection implements ConnectionHandler {
  /** Receives the events of the connection, until it is closed from this side. */
  interface Listener {

    /** The peer has accepted the handshake. */
    void handleReady(Connection connection);

    void handleFrame(WireReader frame);

    default void handlePartialFrame() {}

    void handleClose(String reason);
  }

  private final Address address;
  private final Listener listener;
  private final PeerHello hello;

  private @Nullable Connection connection;
  private boolean isReady;
  private boolean isClosed;

  /** Connects through {@code relay} unless that is null. */
  PeerConnection(PeerDirectory directory, Peer peer, @Nullable Peer relay, Listener listener) {
    this(
        (relay == null ? peer : relay).getAddress(),
        directory
            .createHello(peer.getNodeId())
            .withPath(relay == null ? PeerHello.Path.DIRECT : PeerHello.Path.TO_RELAY),
        listener);
  }

  PeerConnection(Address address, PeerHello hello, Listener listener) {
    this.address = address;
    this.hello = hello;
    this.listener = listener;
  }

  /** Starts connecting, and returns this. */
  PeerConnection open(Network network, EventLoop loop, int lane) {
    network.connect(address, lane, loop, this);
    return this;
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;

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
    sendGreeting(opened, hello);
  }

  static void sendGreeting(Connection opened, PeerHello hello) {
    long clusterId = hello.descriptor().clusterId();
    byte[] handshake =
        Handshake.CODEC.encode(new Handshake(hello.versions(), Handshake.Role.NODE, clusterId));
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
    if (isReady) {
      listener.handleFrame(reader);
    } else if (HandshakeReply.CODEC.read(reader) instanceof HandshakeReply.Refused refused) {
      handleClose("refused: " + refused.reason());
    } else {
      isReady = true;
      listener.handleReady(connection);
    }
  }

  @Override
  public void handlePartialFrame(int frameBytes) {
    listener.handlePartialFrame();
  }

  @Override
  public void handleClose(String reason) {
    if (!isClosed) {
      close();
      listener.handleClose(reason);
    }
  }
}
