package lockstep.node;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import lockstep.peer.ControlMessage;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;

/**
 * Assigns accepted connections to event loops. Shard loop {@code i} of a peer uses lane {@code i +
 * 1}, and a client a random lane, so the higher lanes are counted as clients. Counting them before
 * their handshake matters when all clients connect at once. Thread-safe.
 */
final class InboundAcceptor implements Network.Acceptor {
  private final Node node;
  private final NodeEnvironment environment;
  private final AtomicInteger clientCount = new AtomicInteger();

  InboundAcceptor(Node node) {
    this.node = node;
    environment = node.getEnvironment();
  }

  @Override
  public EventLoop selectLoop(int lane) {
    if (lane == ControlMessage.LANE) {
      return environment.controlLoop();
    }
    boolean isForClientLoop =
        isClientLane(lane)
            && clientCount.incrementAndGet() > environment.clientLoopThreshold()
            && !environment.clientLoops().isEmpty();
    List<EventLoop> loops = isForClientLoop ? environment.clientLoops() : environment.shardLoops();
    return loops.get((lane - 1) % loops.size());
  }

  @Override
  public ConnectionHandler createHandler(int lane, EventLoop loop) {
    Runnable onClosed = isClientLane(lane) ? clientCount::decrementAndGet : () -> {};
    return new InboundConnection(node, lane, loop, onClosed);
  }

  private boolean isClientLane(int lane) {
    return lane > environment.shardLoops().size();
  }
}
