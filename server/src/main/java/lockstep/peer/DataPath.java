package lockstep.peer;

import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the path of the data connections that this node opens to one peer, in one connection
 * epoch. That is the path of the control connection, unless that is direct and delivers no data. A
 * relay is then used until a direct trial connection is answered. Runs on the network loop.
 */
final class DataPath implements PeerConnection.Listener {
  /** Timeouts of a silent connection after which the path changes. The first only reopens it. */
  private static final int TIMEOUTS_PER_PATH = 2;

  private static final int TIMEOUTS_PER_TRIAL = 8;
  private static final Logger LOGGER = LoggerFactory.getLogger(DataPath.class);

  private final EventLoop loop;
  private final Network network;
  private final PeerDirectory directory;
  private final Peer peer;
  private final long epoch;
  private @Nullable Peer relay;
  private @Nullable PeerConnection trial;
  private int relayAttemptCount;
  private int silentProbeCount;
  private int probesSinceTrial;

  DataPath(EventLoop loop, Network network, PeerDirectory directory, Peer peer) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    this.peer = peer;
    epoch = peer.getConnectionEpoch();
  }

  /** Returns null if the path is direct. */
  @Nullable Peer getRelay() {
    return relay != null ? relay : peer.getRelay();
  }

  boolean closeIfOutdated() {
    boolean isOutdated = !directory.isCurrent(peer, epoch);
    if (isOutdated) {
      closeTrial();
    }
    return isOutdated;
  }

  void recordInput() {
    silentProbeCount = 0;
  }

  /** {@code maxSilentProbeCount} is the timeout of a silent connection. */
  void handleProbe(long maxSilentProbeCount) {
    if (!peer.isAliveDirectly() || !peer.reachesThisNode()) {
      silentProbeCount = 0;
    } else if (++silentProbeCount > TIMEOUTS_PER_PATH * maxSilentProbeCount) {
      // Every other attempt is direct, because the silence may have had another cause.
      setRelay(relay == null ? directory.selectRelay(peer, relayAttemptCount++) : null);
    }
    if (relay != null && !relay.isAliveDirectly()) {
      setRelay(null);
    } else if (relay != null && ++probesSinceTrial > TIMEOUTS_PER_TRIAL * maxSilentProbeCount) {
      closeTrial();
      PeerHello hello = directory.createHello(peer.getNodeId()).withPath(PeerHello.Path.TRIAL);
      trial =
          new PeerConnection(peer.getAddress(), hello, this)
              .open(network, loop, DataConnections.LANE);
    }
  }

  private void setRelay(@Nullable Peer newRelay) {
    if (newRelay != null) {
      LOGGER.warn(
          "node {} answers pings, but its data connections carry nothing; trying node {} as a relay",
          peer.getNodeId(),
          newRelay.getNodeId());
    }
    relay = newRelay;
    silentProbeCount = 0;
    closeTrial();
  }

  private void closeTrial() {
    probesSinceTrial = 0;
    if (trial != null) {
      trial.close();
      trial = null;
    }
  }

  @Override
  public void handleReady(Connection connection) {
    LOGGER.info("direct data connections to node {} work again", peer.getNodeId());
    setRelay(null);
  }

  @Override
  public void handleFrame(WireReader frame) {}

  @Override
  public void handleClose(String reason) {}
}
