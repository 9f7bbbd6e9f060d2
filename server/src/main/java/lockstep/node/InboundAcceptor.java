package lockstep.node;

import lockstep.environment.NodeEnvironment;
import lockstep.node.core.NodeCore;
import lockstep.peer.ControlMessage;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;

/** Assigns accepted connections to the control loop or the network loop. Thread-safe. */
record InboundAcceptor(NodeCore node) implements Network.Acceptor {
  @Override
  public EventLoop selectLoop(int lane) {
    NodeEnvironment environment = node.getEnvironment();
    return lane == ControlMessage.LANE ? environment.controlLoop() : environment.networkLoop();
  }

  @Override
  public ConnectionHandler createHandler(int lane, EventLoop loop) {
    return new InboundConnection(node, lane, loop);
  }
}
