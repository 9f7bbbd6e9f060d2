package lockstep.peer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import lockstep.peer.ControlMessage.Observation;
import lockstep.peer.ControlMessage.Pong;
import lockstep.peer.ControlMessage.Routes;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.transport.MessageSender;
import lockstep.transport.Network;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a control connection to every peer and pings it. A peer fails when its connection closes or
 * its answers stop. Silence is counted in ticks, so a pause of this process blames nobody else.
 * Runs on the control loop.
 */
public final class FailureDetector {
  /** {@link #handleTick} must be called this many times per failure timeout. */
  public static final int TICKS_PER_TIMEOUT = 10;

  private static final int TICKS_PER_PING = 2;

  /** Silence after which connections are reopened, rather than left to TCP's growing backoff. */
  private static final int TICKS_BEFORE_RECONNECT = 8 * TICKS_PER_TIMEOUT;

  private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);

  private final EventLoop loop;
  private final Network network;
  private final PeerDirectory directory;
  private final PeerEvents events;
  private final Map<Peer, Monitor> monitors = new LinkedHashMap<>();
  private long tickCount;

  public FailureDetector(
      EventLoop loop, Network network, PeerDirectory directory, PeerEvents events) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    this.events = events;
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

  private final class Monitor implements PeerConnection.Listener {
    private final Peer peer;
    private @Nullable PeerConnection connection;
    private @Nullable MessageSender<ControlMessage> sender;
    private int silentTickCount;
    private String lastFailureReason = "";

    Monitor(Peer peer) {
      this.peer = peer;
      peer.markFailed(loop.nanoTime());
    }

    boolean closeIfRemoved() {
      boolean isRemoved = directory.findPeer(peer.getNodeId()) != peer;
      if (isRemoved) {
        handleClose("it was removed from the cluster");
      }
      return isRemoved;
    }

    void handleTick() {
      silentTickCount++;
      if (silentTickCount == TICKS_PER_TIMEOUT + 1) {
        markFailed("it does not answer");
      } else if (silentTickCount > TICKS_BEFORE_RECONNECT) {
        handleClose("it does not answer");
      }
      if (tickCount % TICKS_PER_PING != 0) {
        return;
      }
      if (connection == null) {
        silentTickCount = 0;
        connection =
            new PeerConnection(directory, peer, this).open(network, loop, ControlMessage.LANE);
      } else {
        send(events.createPing());
      }
    }

    void send(ControlMessage message) {
      if (sender != null) {
        sender.send(message);
      }
    }

    @Override
    public void handleReady(Connection ready) {
      sender = new MessageSender<>(loop, ready, ControlMessage.CODEC);
      peer.setIpAddress(ready.getPeerIpAddress());
      send(events.createPing());
      send(new ControlMessage.DescriptorChanged(directory.getDescriptor()));
      send(new Routes(events.getRoutes()));
    }

    @Override
    public void handleFrame(WireReader frame) {
      PeerConnection source = Objects.requireNonNull(connection);
      while (frame.hasRemaining() && !source.isClosed()) {
        handleMessage(ControlMessage.CODEC.read(frame));
      }
    }

    private void handleMessage(ControlMessage message) {
      if (!(message instanceof Pong pong)) {
        events.handleMessage(peer.getNodeId(), message);
        return;
      }
      for (Observation observation : pong.observations()) {
        if (!events.checkObservation(peer.getNodeId(), observation)) {
          return;
        }
      }
      silentTickCount = 0;
      boolean wasAlive = peer.isAlive();
      peer.markAlive(pong, loop.nanoTime());
      if (!wasAlive) {
        lastFailureReason = "";
        LOGGER.info("node {} is up", peer.getNodeId());
        events.handleLivenessChange(peer);
      }
    }

    @Override
    public void handleClose(String reason) {
      if (connection != null) {
        connection.close();
        connection = null;
        sender = null;
      }

      markFailed(reason);
    }

    private void markFailed(String reason) {
      if (!reason.equals(lastFailureReason)) {
        lastFailureReason = reason;
        LOGGER.warn("node {} at {} is down: {}", peer.getNodeId(), peer.getAddress(), reason);
      }
      if (peer.isAlive()) {
        peer.setConnectionEpoch(peer.getConnectionEpoch() + 1);
        peer.markFailed(loop.nanoTime());
        events.handleLivenessChange(peer);
      }
    }
  }
}
