package lockstep.peer;

import lockstep.peer.ControlMessage.Ping;
import lockstep.peer.ControlMessage.Pong;
import lockstep.peer.ControlMessage.Progress;
import lockstep.peer.PeerHello.Boot;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.MessageSender;
import lockstep.wire.WireReader;

/**
 * The accepting side of a connection from a peer's {@link FailureDetector} or {@link
 * ProgressReporter}. Runs on the control loop.
 */
public final class ControlSession {
  private final MessageSender<ControlMessage> sender;
  private final int callerPort;
  private final Boot boot;
  private final Witness witness;
  private final PeerDirectory directory;
  private final PeerEvents events;
  private boolean hasSentRoutes;

  /** Whether the peer reports its progress here, and has not announced the connection's end. */
  private boolean isReporting;

  public ControlSession(
      MessageSender<ControlMessage> sender,
      int callerPort,
      Boot boot,
      Witness witness,
      PeerDirectory directory,
      PeerEvents events) {
    this.sender = sender;
    this.callerPort = callerPort;
    this.boot = boot;
    this.witness = witness;
    this.directory = directory;
    this.events = events;
    witness.observeStart(boot);
  }

  public void handleClose(String reason) {
    if (isReporting && reason.equals(ConnectionHandler.CLOSED_IN_ORDER)) {
      witness.observeExit(boot);
    }
  }

  public void handleFrame(WireReader frame) {
    while (frame.hasRemaining()) {
      ControlMessage message = ControlMessage.CODEC.read(frame);
      if (message instanceof Ping ping) {
        handlePing(ping);
      } else if (message instanceof Progress progress) {
        isReporting = true;
        witness.observeProgress(boot, progress);
      } else if (message instanceof ControlMessage.ReportsEnded) {
        isReporting = false;
        witness.observeReportsEnd(boot);
      } else {
        events.handleMessage(boot.nodeId(), message);
      }
    }
  }

  private void handlePing(Ping ping) {
    witness.observePing(boot, ping);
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
    sender.send(
        new Pong(
            directory.getOwnIncarnation(),
            witness.readClock(),
            ping.nanos(),
            callerPort,
            directory.isAlive(boot.nodeId()),
            directory.isDegraded(),
            directory.getShortage(),
            witness.getObservations(boot),
            witness.createAttestation(boot)));
  }
}
