package lockstep.node;

import lockstep.protocol.ClientMessage;
import lockstep.protocol.ServerMessage;
import lockstep.replica.ShardHost;
import lockstep.shard.ClientEndpoint;
import lockstep.transport.Connection;
import lockstep.transport.MessageSender;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's connection. Its own loop reads it and forwards messages; every loop writes to it. */
final class ClientSession implements Session, ClientEndpoint {
  /** Unsent bytes above which watch events are collapsed. */
  private static final long CONGESTED_BYTES = 4L << 20;

  /** Unsent bytes above which the connection is closed; the client then attaches again. */
  private static final long MAX_QUEUED_BYTES = 256L << 20;

  /** Inputs waiting for one shard above which a client that adds more is disconnected. */
  private static final int MAX_WAITING_INPUTS = 500_000;

  private static final Codec<ClientMessage> INPUT_CODEC = Codec.of(ClientMessage.class);
  private static final Codec<ServerMessage> OUTPUT_CODEC = Codec.of(ServerMessage.class);
  private static final ServerMessage HEARTBEAT_REPLY = new ServerMessage.HeartbeatReply();
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientSession.class);

  private final Connection connection;
  private final ShardLoop homeLoop;
  private final ShardLoops loops;
  private final ClientRegistry registry;

  /** Element {@code i} is used only by loop {@code i}. */
  private final @Nullable MessageSender<ServerMessage>[] senders;

  private volatile long lastActivityNanos;
  private volatile boolean isOpen = true;

  @SuppressWarnings({"unchecked", "rawtypes"})
  ClientSession(
      Connection connection, ShardLoop homeLoop, ShardLoops loops, ClientRegistry registry) {
    this.connection = connection;
    this.homeLoop = homeLoop;
    this.loops = loops;
    this.registry = registry;
    senders = new MessageSender[loops.getLoops().size()];
    lastActivityNanos = homeLoop.readClock();
  }

  @Override
  public void handleFrame(WireReader frame) {
    lastActivityNanos = homeLoop.readClock();
    while (frame.hasRemaining()) {
      if (INPUT_CODEC.read(frame) instanceof ClientMessage.ShardMessage message) {
        ShardLoop owner = loops.getOwner(message.shard());
        if (owner == homeLoop) {
          dispatch(message);
        } else {
          homeLoop.forward(owner, () -> dispatch(message));
        }
      } else {
        send(homeLoop, HEARTBEAT_REPLY);
      }
    }
  }

  @Override
  public void handleClose() {
    lastActivityNanos = homeLoop.readClock();
    isOpen = false;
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
    return connection.getQueuedBytes() > CONGESTED_BYTES;
  }

  /** Adds {@code message} to the frame that {@code loop}, the calling one, is building. */
  void send(ShardLoop loop, ServerMessage message) {
    MessageSender<ServerMessage> sender = senders[loop.getIndex()];
    if (sender == null) {
      sender = new MessageSender<>(loop.getEventLoop(), connection, OUTPUT_CODEC);
      senders[loop.getIndex()] = sender;
    }
    if (connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      disconnect("it does not read its replies");
    } else if (isOpen) {
      sender.send(message);
    }
  }

  /** Sends {@code message} in a frame of its own. Thread-safe. */
  void sendNow(ServerMessage message) {
    byte[] frame = OUTPUT_CODEC.encode(message);
    connection.send(frame, frame.length);
  }

  private void dispatch(ClientMessage.ShardMessage message) {
    ShardHost host = loops.getHost(message.shard());
    if (host.getWaitingInputCount() > MAX_WAITING_INPUTS) {
      disconnect("shard " + message.shard() + " is overloaded");
    } else {
      host.handleClientMessage(this, message);
    }
  }

  private void disconnect(String reason) {
    if (isOpen) {
      isOpen = false;
      LOGGER.warn("disconnecting a client, because {}", reason);
      connection.close();
    }
  }
}
