package lockstep.peer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import lockstep.peer.ControlMessage.Pong;
import lockstep.time.Timeouts;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a control connection to every peer and pings it. A peer fails when its connection closes or
 * its answers stop. If another node still reaches it, that node relays until the direct connection
 * answers again. Silence is counted in ticks, so a pause of this process blames nobody else. Runs
 * on the control loop.
 */
public final class FailureDetector {

  private static final int TICKS_PER_PING = 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);

  private final EventLoop loop;
  private final Network network;
  private final PeerDirectory directory;
  private final PeerEvents events;
  private final Map<Peer, Monitor> monitors = new LinkedHashMap<>();
  private final Timeouts timeouts;
  private long tickCount;

  /** Whether this process started with peers, and none has reached it. Its address may be wrong. */
  private boolean isAddressUnconfirmed;

  public FailureDetector(
      EventLoop loop,
      Network network,
      PeerDirectory directory,
      PeerEvents events,
      Timeouts timeouts) {
    this.timeouts = timeouts;
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    this.events = events;
    isAddressUnconfirmed = !directory.getPeers().isEmpty();
  }

  public void handleTick() {
    monitors.values().removeIf(Monitor::closeIfRemoved);
    for (Peer peer : directory.getPeers()) {
      monitors.computeIfAbsent(peer, Monitor::new).handleTick();
    }
    tickCount++;
  }

  /** Sends {@code message}, or drops it if {@code nodeId} is not connected. */
  public void send(int nodeId, ControlMessage message) {
    Monitor monitor = monitors.get(directory.findPeer(nodeId));
    if (monitor != null) {
      monitor.send(message);
    }
  }

  /** Sends {@code message} to every connected peer. */
  public void broadcast(ControlMessage message) {
    monitors.values().forEach(monitor -> monitor.send(message));
  }

  private final class Monitor implements ControlLink.Listener {
    private final Peer peer;
    private @Nullable ControlLink direct;
    private @Nullable ControlLink relayed;

    /** The link by which the peer counts as alive. */
    private @Nullable ControlLink active;

    private int relayAttemptCount;
    private String lastFailureReason = "";

    Monitor(Peer peer) {
      this.peer = peer;
    }

    boolean closeIfRemoved() {
      boolean isRemoved = directory.findPeer(peer.getNodeId()) != peer;
      if (isRemoved) {
        forEachLink(ControlLink::close);
        handleFailure("it was removed from the cluster");
      }
      return isRemoved;
    }

    void handleTick() {
      forEachLink(ControlLink::handleTick);
      if (tickCount % TICKS_PER_PING != 0) {
        return;
      }
      sendPing();
      if (direct == null || direct.isClosed()) {
        direct = openLink(null);
      }
      if (active == null
          && (relayed == null || relayed.isClosed())
          && !lastFailureReason.isEmpty()) {
        tryRelay();
      }
    }

    void sendPing() {
      forEachLink(ControlLink::sendPing);
    }

    void send(ControlMessage message) {
      forEachLink(link -> link.send(message));
    }

    private void forEachLink(Consumer<ControlLink> action) {
      if (direct != null && !direct.isClosed()) {
        action.accept(direct);
      }
      if (relayed != null && !relayed.isClosed()) {
        action.accept(relayed);
      }
    }

    private ControlLink openLink(@Nullable Peer relay) {
      return new ControlLink(loop, directory, peer, relay, events, this).open(network);
    }

    private void tryRelay() {
      Peer relay = directory.selectRelay(peer, relayAttemptCount);
      if (relay != null) {
        relayAttemptCount++;
        relayed = openLink(relay);
      }
    }

    @Override
    public void handlePong(ControlLink link, Pong pong) {
      isAddressUnconfirmed &= !pong.isCallerAlive();
      peer.markAlive(pong, isAddressUnconfirmed ? 0 : timeouts.getElectionNanos(), loop.nanoTime());
      if (!link.equals(active)) {
        activateLink(link);
      }
    }

    private void activateLink(ControlLink link) {
      if (link.relay == null && relayed != null) {
        relayed.close();
      }
      if (active != null) {
        peer.setConnectionEpoch(peer.getConnectionEpoch() + 1);
      }
      active = link;
      peer.setRelay(link.relay);
      lastFailureReason = "";
      LOGGER.info(
          "node {} is up{}",
          peer.getNodeId(),
          link.relay == null ? "" : ", but reachable only through node " + link.relay.getNodeId());
      events.handleLivenessChange(peer);
      loop.schedule(1, () -> monitors.values().forEach(Monitor::sendPing));
    }

    @Override
    public void handleFailure(String reason) {
      if (active != null && active.isAnswering()) {
        return;
      }
      if (!reason.equals(lastFailureReason)
          && (active != null || relayed == null || relayed.isClosed())) {
        LOGGER.warn("node {} at {} is down: {}", peer.getNodeId(), peer.getAddress(), reason);
      }
      lastFailureReason = reason;
      if (active != null) {
        active = null;
        peer.setConnectionEpoch(peer.getConnectionEpoch() + 1);
        peer.markFailed();
        events.handleLivenessChange(peer);
      }
    }
  }
}
