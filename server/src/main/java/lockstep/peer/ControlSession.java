package lockstep.peer;

import lockstep.peer.ControlMessage.Ping;
import lockstep.peer.ControlMessage.Pong;
import lockstep.peer.PeerHello.Boot;
import lockstep.transport.MessageSender;
import lockstep.wire.WireReader;

/** The accepting side of a peer's control connection. Runs on the control loop. */
public final class ControlSession {
  private final MessageSender<ControlMessage> sender;
  private final Boot boot;
  private final Witness witness;
  private final PeerDirectory directory;
  private final PeerEvents events;
  private boolean hasSentRoutes;

  public ControlSession(
      MessageSender<ControlMessage> sender,
      Boot boot,
      Witness witness,
      PeerDirectory directory,
      PeerEvents events) {
    this.sender = sender;
    this.boot = boot;
    this.witness = witness;
    this.directory = directory;
    this.events = events;
  }

  public void handleFrame(WireReader frame) {
    while (frame.hasRemaining()) {
      ControlMessage message = ControlMessage.CODEC.read(frame);
      if (message instanceof Ping ping) {
        witness.getRecord(boot).observe(ping.syncedPosition());
        if (!hasSentRoutes) {
          // The first pong lets the caller's replicas start, and a forced recovery may have
          // replaced them.
          hasSentRoutes = true;
          sender.send(new ControlMessage.Routes(events.getRoutes()));
        }
        sender.send(
            new Pong(
                directory.getOwnIncarnation(),
                directory.isDegraded(),
                directory.getShortage(),
                witness.getObservations(boot)));
      } else {
        events.handleMessage(boot.nodeId(), message);
      }
    }
  }
}
