package lockstep.peer;

import java.util.function.LongSupplier;
import lockstep.peer.ControlMessage.Ping;
import lockstep.peer.ControlMessage.Pong;
import lockstep.peer.PeerHello.Boot;
import lockstep.transport.MessageSender;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The accepting side of a peer's control connection. Runs on the control loop. */
public final class ControlSession {
  private final MessageSender<ControlMessage> sender;
  private final Boot boot;
  private final Witness witness;
  private final PeerDirectory directory;
  private final PeerEvents events;
  private final LongSupplier nanoClock;
  private final long failureNanos;
  private boolean hasSentRoutes;

  /** When the last ping arrived, if it showed that the peer heard this node. */
  private @Nullable Long contactNanos;

  public ControlSession(
      MessageSender<ControlMessage> sender,
      Boot boot,
      Witness witness,
      PeerDirectory directory,
      PeerEvents events,
      LongSupplier nanoClock,
      long failureNanos) {
    this.sender = sender;
    this.boot = boot;
    this.witness = witness;
    this.directory = directory;
    this.events = events;
    this.nanoClock = nanoClock;
    this.failureNanos = failureNanos;
  }

  /** A close without preceding silence means that the peer's process has ended. */
  public void handleClose() {
    if (contactNanos != null && nanoClock.getAsLong() - contactNanos < failureNanos) {
      witness.getRecord(boot).observeExit();
    }
  }

  public void handleFrame(WireReader frame) {
    while (frame.hasRemaining()) {
      ControlMessage message = ControlMessage.CODEC.read(frame);
      if (message instanceof Ping ping) {
        witness.getRecord(boot).observePing(ping);
        Peer peer = directory.findPeer(boot.nodeId());
        if (peer != null) {
          peer.setLivePeerIds(ping.livePeerIds());
        }
        contactNanos =
            ping.livePeerIds().contains(directory.getOwnNodeId()) ? nanoClock.getAsLong() : null;
        if (!hasSentRoutes) {
          // The first pong lets the caller's replicas start, and a forced recovery may have
          // replaced them.
          hasSentRoutes = true;
          sender.send(new ControlMessage.Routes(events.getRoutes()));
        }
        sender.send(
            new Pong(
                directory.getOwnIncarnation(),
                directory.isAlive(boot.nodeId()),
                directory.isDegraded(),
                directory.getShortage(),
                witness.getObservations(boot),
                witness.createAttestation(boot)));
      } else {
        events.handleMessage(boot.nodeId(), message);
      }
    }
  }
}
