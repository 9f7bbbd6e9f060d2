package lockstep.node;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import lockstep.protocol.ClientFrame;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.ReplyRun;
import lockstep.protocol.ServerMessage;
import lockstep.transport.Address;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.NettyEventLoop;
import lockstep.transport.NettyNetwork;
import lockstep.wire.FormatVersion;
import lockstep.wire.WireReader;

/** A client that speaks the protocol directly, without the windows of the real one. */
final class ProtocolClient implements ConnectionHandler, AutoCloseable {
  private final NettyEventLoop loop;
  private final CompletableFuture<Connection> connection = new CompletableFuture<>();
  private final CompletableFuture<HandshakeReply> handshake = new CompletableFuture<>();
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();
  private final BlockingQueue<ServerMessage> messages = new LinkedBlockingQueue<>();

  ProtocolClient(Address address) {
    this(address, createLoop());
  }

  /** Closing the client closes {@code loop}, and the reverse. */
  ProtocolClient(Address address, NettyEventLoop loop) {
    this.loop = loop;
    new NettyNetwork().connect(address, 1, loop, this);
    byte[] frame =
        Handshake.CODEC.encode(new Handshake(FormatVersion.SUPPORTED, Handshake.Role.CLIENT, 0));
    getConnection().send(frame, frame.length);
  }

  static NettyEventLoop createLoop() {
    return new NettyEventLoop("test-client", 0, Throwable::printStackTrace);
  }

  Connection getConnection() {
    return connection.join();
  }

  HandshakeReply awaitHandshake() {
    return handshake.join();
  }

  void awaitClose() {
    closeReason.join();
  }

  void send(List<? extends ClientMessage> batch) {
    sendRepeatedly(batch, 1);
  }

  /** Encodes {@code batch} once, and sends it in {@code frameCount} frames. */
  void sendRepeatedly(List<? extends ClientMessage> batch, int frameCount) {
    byte[] frame = ClientFrame.encode(batch);
    for (int index = 0; index < frameCount; index++) {
      getConnection().send(frame, frame.length);
    }
  }

  /** Returns the next message that is not about routes, and is no bare receipt. */
  ServerMessage receive() throws InterruptedException {
    while (true) {
      boolean wasClosed = closeReason.isDone();
      ServerMessage message = messages.poll(100, TimeUnit.MILLISECONDS);
      if (message == null) {
        if (wasClosed) {
          throw new AssertionError("the connection ended: " + closeReason.join());
        }
      } else if (!(message instanceof ServerMessage.ClusterView
          || message instanceof ServerMessage.ClusterVersion
          || message instanceof ServerMessage.GatewayStatus
          || message instanceof ServerMessage.Committed
          || message instanceof ServerMessage.HeartbeatReply
          || message instanceof ServerMessage.RouteChanged)) {
        return message;
      }
    }
  }

  @Override
  public void handleOpen(Connection opened) {
    connection.complete(opened);
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    WireReader reader = new WireReader(frame, 0, length);
    if (!handshake.isDone()) {
      handshake.complete(HandshakeReply.CODEC.read(reader));
    }
    for (ReplyRun replies = new ReplyRun(); reader.hasRemaining(); ) {
      messages.add(replies.read(reader));
    }
  }

  @Override
  public void handleClose(String reason) {
    connection.completeExceptionally(new IOException(reason));
    handshake.completeExceptionally(new IOException(reason));
    closeReason.complete(reason);
  }

  @Override
  public void close() {
    loop.close();
  }
}
