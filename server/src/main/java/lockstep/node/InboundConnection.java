package lockstep.node;

import java.time.Duration;
import java.util.Objects;
import lockstep.cluster.ClusterDescriptor;
import lockstep.environment.NodeOptions;
import lockstep.exchange.InboundSession;
import lockstep.node.admin.AdminSession;
import lockstep.node.core.ClusterNode;
import lockstep.node.core.NodeCore;
import lockstep.peer.ControlMessage;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.peer.PeerHello;
import lockstep.peer.Tunnel;
import lockstep.protocol.Authorization;
import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.wire.VersionRange;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Checks the handshake of an accepted connection, then passes its frames to a {@link
 * InboundSession}.
 */
final class InboundConnection implements ConnectionHandler {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration HANDSHAKE_CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_HANDSHAKE_BYTES = 1024;

  private final NodeCore node;
  private final int lane;
  private final EventLoop loop;

  private @Nullable Connection connection;
  private InboundSession session = this::handleHandshake;
  private Runnable onClose = () -> {};
  private boolean hasHandshake;
  private boolean isAccepted;
  private boolean isClosed;

  InboundConnection(NodeCore node, int lane, EventLoop loop) {
    this.node = node;
    this.lane = lane;
    this.loop = loop;
  }

  @Override
  public void handleOpen(Connection opened) {
    connection = opened;
    checkHandshake(loop.nanoTime() + HANDSHAKE_TIMEOUT.toNanos());
  }

  /** Polls, because one timer for the whole timeout would keep a closed connection in memory. */
  private void checkHandshake(long deadlineNanos) {
    if (isAccepted || isClosed) {
      return;
    }
    if (loop.nanoTime() - deadlineNanos >= 0) {
      getConnection().close();
    } else {
      loop.schedule(HANDSHAKE_CHECK_INTERVAL.toNanos(), () -> checkHandshake(deadlineNanos));
    }
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    if (!node.isStopped()) {
      session.handleFrame(new WireReader(frame, 0, length));
    }
  }

  @Override
  public void handlePartialFrame(int frameBytes) {
    if (!hasHandshake && frameBytes > MAX_HANDSHAKE_BYTES) {
      refuse("the handshake has " + frameBytes + " bytes, and the limit is " + MAX_HANDSHAKE_BYTES);
    } else if (!node.isStopped()) {
      session.handlePartialFrame(frameBytes);
    }
  }

  @Override
  public void handleClose(String reason) {
    isClosed = true;
    onClose.run();
    session.handleClose();
    session = frame -> {};
  }

  private void handleHandshake(WireReader frame) {
    hasHandshake = true;
    // Older protocols have another layout after the first field.
    int newestVersion = new WireReader(frame.getBuffer()).readVarInt();
    if (newestVersion < node.getOptions().versions().oldest()) {
      refuseVersions(new VersionRange(newestVersion, newestVersion), node.getOptions().versions());
      return;
    }
    Handshake handshake = Handshake.CODEC.read(frame);
    ClusterNode cluster = node.getCluster();
    VersionRange versions = getAcceptedVersions(handshake.role(), cluster);
    if (!versions.overlaps(handshake.getVersions())) {
      refuseVersions(handshake.getVersions(), versions);
      return;
    }
    long clusterId =
        cluster == null ? 0 : cluster.getServices().directory().getDescriptor().clusterId();
    String roleRefusal =
        Authorization.findRefusal(getConnection().getPeerPrincipal(), handshake.role());
    if (roleRefusal != null) {
      refuse(roleRefusal);
    } else if (handshake.clusterId() != 0 && clusterId != 0 && handshake.clusterId() != clusterId) {
      refuse(
          "this server belongs to cluster %x, not %x".formatted(clusterId, handshake.clusterId()));
    } else if (handshake.role() == Handshake.Role.NODE) {
      session = next -> handlePeerHello(PeerHello.CODEC.read(next));
    } else if (handshake.role() != Handshake.Role.CLIENT) {
      accept();
      session = new AdminSession(getConnection(), node, handshake.role());
    } else if (cluster == null) {
      refuse(node.describeMissingCluster());
    } else if (lane == ControlMessage.LANE) {
      refuse("lane " + lane + " is reserved for servers; clients use lanes 1 to 255");
    } else {
      admitClient(cluster, newestVersion);
    }
  }

  private VersionRange getAcceptedVersions(Handshake.Role role, @Nullable ClusterNode cluster) {
    VersionRange supported = node.getOptions().versions();
    if (cluster == null) {
      return supported;
    }
    PeerDirectory directory = cluster.getServices().directory();
    return switch (role) {
      case NODE -> directory.getPeerVersions();
      // Any node may get a client's messages.
      case CLIENT -> new VersionRange(supported.oldest(), directory.getDescriptor().version());
      case ADMINISTRATOR, MONITOR -> supported;
    };
  }

  private void refuseVersions(VersionRange offered, VersionRange accepted) {
    refuse(
        "protocol version "
            + offered
            + " is not supported; this server speaks version "
            + accepted);
  }

  private void admitClient(ClusterNode cluster, int version) {
    String refusal =
        cluster
            .getNetworkLoop()
            .getConnectionLimits()
            .findRefusal(getConnection().getPeerIpAddress());
    if (refusal != null) {
      refuse(refusal);
      return;
    }
    accept();
    session = cluster.getNetworkLoop().openClientSession(getConnection(), version);
    cluster.countClient(version, 1);
    onClose = () -> cluster.countClient(version, -1);
  }

  private void handlePeerHello(PeerHello hello) {
    if (hello.path() == PeerHello.Path.TO_RELAY) {
      openTunnel(hello);
      return;
    }
    String refusal = checkPeerHello(hello);
    ClusterNode cluster = node.getCluster();
    if (refusal != null || cluster == null) {
      refuse(refusal != null ? refusal : node.describeMissingCluster());
      return;
    }
    Peer peer = cluster.getServices().directory().findPeer(hello.boot().nodeId());
    if (peer == null) {
      refuse("node " + hello.boot().nodeId() + " has been removed from the cluster");
      return;
    } else if (peer.isAlive() && peer.getIncarnation() != hello.boot().incarnation()) {
      refuse(
          "node "
              + peer.getNodeId()
              + " is running at "
              + peer.getAddress()
              + " with another data directory");
      return;
    }
    accept();
    if (hello.path() == PeerHello.Path.TRIAL) {
      session = frame -> {};
      getConnection().close();
      return;
    }
    session =
        lane == ControlMessage.LANE
            ? cluster.openControlSession(getConnection(), hello)
            : cluster.getNetworkLoop().openPeerSession(getConnection(), peer, hello.boot());
  }

  private void openTunnel(PeerHello hello) {
    ClusterNode cluster = node.getCluster();
    Peer target =
        cluster == null ? null : cluster.getServices().directory().findPeer(hello.targetNodeId());
    if (target == null || !target.isAliveDirectly()) {
      refuse("the relay does not reach node " + hello.targetNodeId());
      return;
    }
    isAccepted = true;
    getConnection().finishHandshake();
    Tunnel tunnel = new Tunnel(getConnection(), hello);
    tunnel.open(node.getEnvironment().network(), loop, lane, target);
    session = InboundSession.of(tunnel::forwardFrame, tunnel::close);
  }

  /** Returns why the peer is refused, or null. A node without a cluster joins the peer's. */
  private @Nullable String checkPeerHello(PeerHello hello) {
    NodeOptions options = node.getOptions();
    if (!hello.clusterName().equals(options.clusterName())
        || hello.targetNodeId() != options.nodeId()) {
      return "this is node %d of cluster \"%s\", not node %d of cluster \"%s\""
          .formatted(
              options.nodeId(), options.clusterName(), hello.targetNodeId(), hello.clusterName());
    }
    return lane == ControlMessage.LANE ? node.joinCluster(hello.descriptor()) : null;
  }

  private void accept() {
    isAccepted = true;
    getConnection().finishHandshake();
    ClusterNode cluster = node.getCluster();
    ClusterDescriptor descriptor =
        cluster == null ? null : cluster.getServices().directory().getDescriptor();
    send(
        new HandshakeReply.Accepted(
            descriptor == null ? 0 : descriptor.clusterId(),
            node.getOptions().nodeId(),
            descriptor == null ? 0 : descriptor.shardCount()));
  }

  private void refuse(String reason) {
    session = frame -> {};
    send(new HandshakeReply.Refused(reason));
    getConnection().close();
  }

  private void send(HandshakeReply reply) {
    byte[] frame = HandshakeReply.CODEC.encode(reply);
    getConnection().send(frame, frame.length);
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connection);
  }
}
