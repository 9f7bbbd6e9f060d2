package lockstep.peer;

import java.util.function.LongConsumer;
import lockstep.cluster.NodeCapacity;
import lockstep.exchange.InboundSession;
import lockstep.peer.ControlMessage.Ping;
import lockstep.peer.ControlMessage.Pong;
import lockstep.peer.PeerHello.Boot;
import lockstep.transport.MessageSender;
import lockstep.wire.FormatVersion;
import lockstep.wire.WireReader;

/**
 * The accepting side of a connection from a peer's {@link FailureDetector}. Runs on the control
 * loop.
 */
public final class ControlSession implements InboundSession {
  private final MessageSender<ControlMessage> sender;

  private final Boot boot;
  private final PeerPositions positions;
  private final LongConsumer positionObserver;
  private final PeerDirectory directory;
  private final PeerEvents events;
  private final boolean sendsTopicReports;
  private boolean hasSentRoutes;

  public ControlSession(
      MessageSender<ControlMessage> sender,
      PeerHello hello,
      PeerPositions positions,
      PeerDirectory directory,
      PeerEvents events) {
    this.sender = sender;

    boot = hello.boot();
    sendsTopicReports =
        Math.min(hello.versions().newest(), directory.getPeerVersions().newest())
            >= FormatVersion.VERSION_5;
    this.positions = positions;
    this.directory = directory;
    this.events = events;
    positionObserver = positions.createObserver(boot);
  }

  @Override
  public void handleFrame(WireReader frame) {
    while (frame.hasRemaining()) {
      ControlMessage message = ControlMessage.CODEC.read(frame);
      if (message instanceof ControlMessage.Load report) {
        recordCapacity(report.load().capacity());
      }
      if (message instanceof Ping ping) {
        handlePing(ping);

      } else if (message instanceof ControlMessage.Routes routes && !positions.isLastBoot(boot)) {
        events.handleLateRoutes(routes.routes());
      } else {
        events.handleMessage(boot.nodeId(), message);
      }
    }
  }

  private void recordCapacity(NodeCapacity capacity) {
    Peer peer = directory.findPeer(boot.nodeId());
    if (peer != null) {
      peer.recordCapacity(capacity);
    }
  }

  private void handlePing(Ping ping) {
    positionObserver.accept(ping.syncedPosition());
    Peer peer = directory.findPeer(boot.nodeId());
    if (peer != null) {
      peer.setLivePeerIds(ping.livePeerIds());
    }
    if (!hasSentRoutes) {
      // The first pong lets the caller's replicas start, and a forced recovery may have
      // replaced them.
      hasSentRoutes = true;
      sender.send(new ControlMessage.Routes(events.getRoutes()));
    }
    if (sendsTopicReports) {
      sender.send(events.createTopicReport());
    }
    sender.send(
        new Pong(
            directory.getOwnIncarnation(),
            events.getProver().handleClaim(boot, ping.claim()),
            directory.isAlive(boot.nodeId()),
            directory.isDegraded(),
            directory.getResourcePressure(),
            directory.getTopicPressure(),
            positions.listObservations(boot)));
  }
}
