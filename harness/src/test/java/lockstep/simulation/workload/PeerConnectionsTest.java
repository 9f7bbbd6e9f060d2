package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Placement;
import lockstep.cluster.Route;
import lockstep.peer.ControlMessage;
import lockstep.peer.DataConnections;
import lockstep.peer.PeerHello;
import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Socket;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that affect only some of the connections between two servers. */
class PeerConnectionsTest {
  private final ScriptedNodes nodes = new ScriptedNodes(3, 3);
  private final List<SimulatedServer> servers = nodes.cluster.getServers();
  private boolean isBlockingEnabled = true;

  /** Node 0 opens all of its data connections, and node 2 accepts all of its own. */
  @ParameterizedTest
  @CsvSource({"0, false", "2, true"})
  void serverWhoseControlConnectionsFailInOneDirectionLosesItsShards(
      int nodeId, boolean isOutbound) {
    nodes.scheduler.runFor(10 * SECOND);
    SimulatedServer blocked = servers.get(nodeId);
    assertThat(List.of(0, 1, 2)).anyMatch(blocked::isLeading);
    blocked.getHost().dropConnections(isOutbound);
    blocked.getHost().getSockets().forEach(socket -> socket.reset(/* isPeerNotified= */ true));
    nodes.scheduler.runFor(10 * SECOND);

    // A replica that a leader still reached could be elected again at any time.
    assertThat(nodes.getStatus(servers.get(1)).replicas()).allMatch(ReplicaStatus::isReplicating);
    assertThat(List.of(0, 1, 2)).noneMatch(blocked::isLeading);
    long syncCount = blocked.getDisk().getLogSyncCount();
    nodes.writeIncrements(0, 5);
    assertThat(blocked.getDisk().getLogSyncCount()).isEqualTo(syncCount);
  }

  /** {@code /readyz} answers 503 while {@code oneWayNodeIds} is not empty. */
  @Test
  void restartedServerIsNotReportedAsOneWay() {
    nodes.scheduler.runFor(SECOND);
    // Jitter lets one connection of a pair open more than a round trip before the other.
    servers.get(2).getHost().setExtraDelay(10 * MILLISECOND);
    List<Integer> oneWayNodeIds = new ArrayList<>();
    // The downtime determines which side of each pair connects first.
    for (long downtime = SECOND; downtime < 1050 * MILLISECOND; downtime += MILLISECOND) {
      servers.get(2).startOutage(false);
      nodes.scheduler.runFor(downtime);
      servers.get(2).endOutage();
      for (int pollCount = 0; pollCount < 20; pollCount++) {
        oneWayNodeIds.addAll(nodes.getStatus(servers.get(0)).health().oneWayNodeIds());
        nodes.scheduler.runFor(10 * MILLISECOND);
      }
      nodes.awaitHealthy();
    }

    assertThat(oneWayNodeIds).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 4000", "true, 500"})
  void serverThatNoPeerReachesIsReportedAsOneWay(boolean isRestarted, long delayMillis) {
    nodes.scheduler.runFor(SECOND);
    SimulatedServer blocked = servers.get(2);
    nodes.getPeers(blocked).forEach(peer -> peer.getHost().dropConnections(/* isOutbound= */ true));
    blocked.getHost().getSockets().forEach(socket -> socket.reset(/* isPeerNotified= */ true));
    if (isRestarted) {
      blocked.startOutage(false);
      blocked.endOutage();
    }
    nodes.scheduler.runFor(delayMillis * MILLISECOND);

    assertThat(nodes.getStatus(blocked).health().oneWayNodeIds()).containsExactly(0, 1);
  }

  /** A peer that keeps that route counts the shard as reachable, so {@code force} would skip it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void routeThatArrivesAfterItsLeaderRestartedIsWithdrawn(int delayedSocketIndex)
      throws IOException {
    ScriptedNodes group = new ScriptedNodes(3, 1);
    group.scheduler.runFor(SECOND);
    SimulatedServer lost = group.getLeader(0);
    List<SimulatedServer> survivors = group.getPeers(lost);
    List<Socket> controlSockets =
        survivors.stream()
            .flatMap(server -> server.getHost().getSockets().stream())
            .filter(socket -> socket.getLane() != DataConnections.LANE)
            .filter(socket -> !socket.getPeerHost().equals(lost.getHost()))
            .toList();
    controlSockets.forEach(socket -> socket.setReadingPaused(true));
    lost.startOutage(false);
    group.scheduler.runFor(50 * MILLISECOND);
    SimulatedServer successor =
        survivors.stream().filter(server -> server.isLeading(0)).findFirst().orElseThrow();
    // Each server opens one control connection. The successor's has its unread route.
    List<Socket> followerSockets =
        controlSockets.stream()
            .filter(socket -> socket.getPeerHost().equals(successor.getHost()))
            .toList();
    assertThat(followerSockets).hasSize(2);
    successor.startOutage(true);
    successor.endOutage();
    followerSockets.get(1 - delayedSocketIndex).setReadingPaused(false);
    group.scheduler.runFor(SECOND);
    followerSockets.get(delayedSocketIndex).setReadingPaused(false);

    group.runForce();

    assertThat(group.awaitResult(group.connectClient().increment(0))).isEqualTo(1);
  }

  @Test
  void dataConnectionThatCarriesNothingIsReplaced() {
    nodes.scheduler.runFor(SECOND);
    servers.get(1).getHost().getSockets().stream()
        .filter(socket -> socket.getLane() == DataConnections.LANE)
        .forEach(socket -> socket.setReadingPaused(true));
    nodes.writeIncrements(0, 5);
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  @Test
  void relayIsUsedIfEveryDirectDataConnectionCarriesNothing() {
    nodes.scheduler.runFor(10 * SECOND);
    blockDataConnections(servers.get(0), servers.get(1));
    for (int shard = 0; shard < 3; shard++) {
      nodes.writeIncrements(shard, 5);
    }
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  @Test
  void relayedDataConnectionLastsUntilTheDirectPathWorks() {
    nodes.scheduler.runFor(SECOND);
    blockDataConnections(servers.get(0), servers.get(1));
    nodes.scheduler.runFor(10 * SECOND);
    // One of the two is the relay's own data connection.
    var relaySockets = listDataSockets(servers.get(2), servers.get(1));
    assertThat(relaySockets).hasSize(2);
    nodes.scheduler.runFor(40 * SECOND);
    assertThat(listDataSockets(servers.get(2), servers.get(1))).isEqualTo(relaySockets);

    isBlockingEnabled = false;
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(listDataSockets(servers.get(2), servers.get(1))).hasSize(1);
    assertThat(listDataSockets(servers.get(0), servers.get(1))).hasSize(1);
    nodes.writeIncrements(0, 5);
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  /** Stops {@code server} reading its present and future data connections to {@code peer}. */
  private void blockDataConnections(SimulatedServer server, SimulatedServer peer) {
    if (isBlockingEnabled) {
      listDataSockets(server, peer).forEach(socket -> socket.setReadingPaused(true));
      nodes.scheduler.schedule(100 * MICROSECOND, () -> blockDataConnections(server, peer));
    }
  }

  private static List<Socket> listDataSockets(SimulatedServer server, SimulatedServer peer) {
    return server.getHost().getSockets().stream()
        .filter(socket -> socket.getLane() == DataConnections.LANE)
        .filter(socket -> socket.getPeerHost().equals(peer.getHost()))
        .toList();
  }

  /** Connects to node 0 as node 2 with another data directory, and returns the answer. */
  private HandshakeReply connectAsReplacedServer(List<Route> routes) {
    ClusterDescriptor descriptor = nodes.getStatus(servers.get(0)).descriptor();
    List<HandshakeReply> replies = new ArrayList<>();
    nodes.openConnection(
        servers.get(0),
        ControlMessage.LANE,
        new ConnectionHandler() {
          @Override
          public void handleOpen(Connection connection) {
            PeerHello hello =
                new PeerHello(
                    "simulation",
                    FormatVersion.SUPPORTED,
                    descriptor,
                    0,
                    new PeerHello.Boot(2, 1, 1, 1),
                    PeerHello.Path.DIRECT);
            List.of(
                    Handshake.CODEC.encode(
                        new Handshake(
                            FormatVersion.SUPPORTED, Handshake.Role.NODE, descriptor.clusterId())),
                    PeerHello.CODEC.encode(hello),
                    ControlMessage.CODEC.encode(new ControlMessage.Routes(routes)))
                .forEach(frame -> connection.send(frame, frame.length));
          }

          @Override
          public void handleFrame(byte[] frame, int length) {
            replies.add(HandshakeReply.CODEC.decode(Arrays.copyOf(frame, length)));
          }

          @Override
          public void handleClose(String reason) {}
        });
    nodes.scheduler.runFor(SECOND);
    return replies.get(0);
  }

  @Test
  void replacedServerIsRefusedWhileItsReplacementRuns() {
    assertThat(connectAsReplacedServer(List.of())).isInstanceOf(HandshakeReply.Refused.class);
  }

  @Test
  void leaderAnnouncesItselfAgainAfterAnotherServerResignedForIt() {
    servers.get(2).startOutage(false);
    nodes.scheduler.runFor(SECOND);
    assertThat(servers.get(0).isLeading(0)).isTrue();
    NodeStatus status = nodes.getStatus(servers.get(0));
    connectAsReplacedServer(
        List.of(
            new Route(
                0,
                status.routes().get(0).term(),
                100,
                null,
                Placement.getInitialMembership(status.descriptor(), 0))));

    assertThat(nodes.getStatus(servers.get(0)).routes().get(0).leader()).isZero();
  }
}
