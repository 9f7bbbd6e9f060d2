package lockstep.peer;

import java.util.Arrays;
import lockstep.memory.QueueLimits;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Connects two peers whose own link is cut, by passing the frames of one connection on to another.
 * The peers see an ordinary connection: it keeps its order, and ends if either half does. Confined
 * to one event loop.
 */
public final class Tunnel implements ConnectionHandler {
  private final Connection source;
  private final PeerHello hello;
  private @Nullable Connection target;
  private boolean isClosed;

  /** {@code hello} arrived on {@code source}, and names the node to connect it with. */
  public Tunnel(Connection source, PeerHello hello) {
    this.source = source;
    this.hello = hello;
  }

  public void open(Network network, EventLoop loop, int lane, Peer targetPeer) {
    network.connect(targetPeer.getAddress(), lane, loop, this);
  }

  /** Passes on a frame of the source, which sends none before the target has answered. */
  public void forwardFrame(WireReader frame) {
    int length = frame.getRemainingBytes();
    int offset = frame.skip(length);
    if (target == null) {
      close();
    } else {
      send(target, Arrays.copyOfRange(frame.getBuffer(), offset, offset + length), length);
    }
  }

  public void close() {
    isClosed = true;
    source.close();
    if (target != null) {
      target.close();
    }
  }

  @Override
  public void handleOpen(Connection opened) {
    target = opened;
    if (isClosed) {
      opened.close();
    } else {
      PeerConnection.sendGreeting(opened, hello.withPath(PeerHello.Path.FROM_RELAY));
    }
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    send(source, frame, length);
  }

  @Override
  public void handleClose(String reason) {
    close();
  }

  private void send(Connection connection, byte[] frame, int length) {
    connection.send(frame, length);
    if (connection.getQueuedBytes() > QueueLimits.MAX_PEER_OUTPUT_BYTES) {
      close();
    }
  }
}
