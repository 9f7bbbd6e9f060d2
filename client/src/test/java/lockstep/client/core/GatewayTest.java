package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static lockstep.client.core.ScriptedCluster.NODE_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.client.core.ScriptedCluster.Server;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ServerMessage.GatewayStatus;
import lockstep.protocol.ShardRoute;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of a cluster with many clients, whose read is unanswered. */
class GatewayTest {
  private static final ObjectName NAME = ObjectName.of("counter");

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final RecordingHandler handler = new RecordingHandler();
  private Server gateway;
  private Server standby;
  private Server other;

  @BeforeEach
  void sendRead() {
    cluster.isForwarding = true;
    cluster.acceptsDirectTraffic = false;
    var unused = cluster.client.connect(NO_TIMEOUT);
    cluster.advanceMillis(5000);
    cluster.client.read(NAME, NO_TIMEOUT, handler);
    for (Server server : cluster.servers) {
      if (!server.isConnected()) {
        other = server;
      } else if (server.drain().isEmpty()) {
        standby = server;
      } else {
        gateway = server;
      }
    }
    assertThat(new Server[] {gateway, standby, other}).doesNotContainNull();
  }

  private int getNodeId(Server server) {
    return cluster.servers.indexOf(server);
  }

  private static void assertReceivesRead(Server server) {
    assertThat(server.drain()).hasExactlyElementsOfTypes(ClientMessage.Read.class);
  }

  @Test
  void usesTheStandbyAtOnceWhenTheConnectionCloses() {
    gateway.disconnect();
    assertReceivesRead(standby);
  }

  /** A node that stays down must not postpone the standby again. */
  @Test
  void connectsTheNextStandbyAfterTheFailover() {
    gateway.disconnect();
    standby.send(new GatewayStatus(true, List.of(getNodeId(standby), getNodeId(other)), false));
    cluster.advanceMillis(700);
    assertThat(other.isConnected()).isFalse();
    cluster.advanceMillis(3300);
    assertThat(other.isConnected()).isTrue();
  }

  @Test
  void connectsAtOnceWhenTheStandbyFailsToo() {
    gateway.disconnect();
    standby.disconnect();
    assertThat(cluster.servers).anyMatch(Server::isConnected);
  }

  @Test
  void opensNoConnectionDuringAnElection() {
    gateway.send(new ServerMessage.RouteChanged(new ShardRoute(0, 2, null, NODE_IDS)));
    cluster.advanceMillis(600);
    assertThat(other.isConnected()).isFalse();
  }

  @Test
  void searchesSoonerForAShardThatTheGatewayReportsAsUnreachable() {
    gateway.send(new GatewayStatus(true, NODE_IDS, false, List.of(0)));
    gateway.send(new ServerMessage.RouteChanged(new ShardRoute(0, 2, null, NODE_IDS)));
    cluster.advanceMillis(200);
    assertThat(other.isConnected()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void choosesAStandbyInAnotherZone(int soleNodeId) {
    ScriptedCluster zoned = new ScriptedCluster(1);
    zoned.isForwarding = true;
    zoned.acceptsDirectTraffic = false;
    zoned.zones =
        ScriptedCluster.NODE_IDS.stream().map(id -> id == soleNodeId ? "a" : "b").toList();
    var unused = zoned.client.connect(NO_TIMEOUT);
    zoned.advanceMillis(5000);

    assertThat(zoned.servers)
        .filteredOn(Server::isConnected)
        .hasSize(2)
        .contains(zoned.servers.get(soleNodeId));
  }

  @Test
  void addsOneAttemptPerTickAfterLosingAllConnections() {
    cluster.servers.forEach(server -> server.isSilent = true);
    gateway.disconnect();
    standby.disconnect();

    cluster.advanceMillis(250);
    assertThat(cluster.servers).filteredOn(Server::isConnected).hasSize(1);
    cluster.advanceMillis(500);
    assertThat(cluster.servers).allMatch(Server::isConnected);
  }

  @Test
  void usesTheStandbyWhenThatReportsTheGatewayAsDown() {
    gateway.isSilent = true;
    standby.send(new GatewayStatus(true, List.of(getNodeId(standby), getNodeId(other)), false));
    assertReceivesRead(standby);
  }

  @Test
  void ignoresTheReportOfAStandbyThatIsCutOff() {
    standby.send(new GatewayStatus(false, List.of(getNodeId(standby)), false));
    cluster.advanceMillis(5000);
    assertThat(cluster.servers).allMatch(server -> server.drain().isEmpty());
    assertThat(other.isConnected()).isTrue();
  }

  @Test
  void leavesASilentGatewayWithinASecond() {
    gateway.isSilent = true;
    cluster.advanceMillis(1000);
    assertReceivesRead(standby);
  }

  @Test
  void leavesAStoppingGatewayAndReturnsLater() {
    gateway.send(new GatewayStatus(false, NODE_IDS, false));
    assertReceivesRead(standby);
    cluster.advanceMillis(9000);
    assertThat(gateway.isConnected()).isFalse();
    cluster.advanceMillis(35_000);
    assertReceivesRead(gateway);
  }

  @Test
  void keepsThePreviousGatewayUntilTheSessionIsAttachedElsewhere() {
    cluster.client.watch(NAME, NO_TIMEOUT, handler);
    gateway.acceptAttach();
    gateway.send(new GatewayStatus(false, NODE_IDS, false));
    cluster.advanceMillis(5000);
    assertThat(gateway.isConnected()).isTrue();

    standby.acceptAttach();
    cluster.advanceMillis(3000);
    assertThat(gateway.isConnected()).isFalse();
  }

  @Test
  void sendsAgainOnlyWhenItsOwnGatewayAnnouncesALeader() {
    ServerMessage route =
        new ServerMessage.RouteChanged(new ShardRoute(0, 2, getNodeId(standby), NODE_IDS));
    standby.send(route);
    assertThat(cluster.servers).allMatch(server -> server.drain().isEmpty());
    gateway.send(route);
    assertReceivesRead(gateway);
  }

  @Test
  void usesTheLeaderWhileTheGatewayCannotReachIt() {
    gateway.send(new ServerMessage.RouteChanged(new ShardRoute(0, 2, null, NODE_IDS)));
    cluster.advanceMillis(700);
    ServerMessage route =
        new ServerMessage.RouteChanged(new ShardRoute(0, 2, getNodeId(other), NODE_IDS));
    other.send(route);
    assertReceivesRead(other);
    gateway.send(route);
    assertReceivesRead(gateway);
  }

  @Test
  void retriesWithBackoffAfterARefusal() {
    gateway.send(new ServerMessage.NotLeader(0));
    assertThat(gateway.drain()).isEmpty();
    cluster.advanceMillis(5);
    assertReceivesRead(gateway);
  }

  @Test
  void holdsMessagesUntilTheLastFrameIsAnswered() {
    gateway.send(new ServerMessage.HeartbeatReply());
    int frameCount = gateway.frameCount;
    for (int count = 0; count < 10; count++) {
      cluster.client.read(NAME, NO_TIMEOUT, handler);
      cluster.advanceMillis(0);
    }
    assertThat(gateway.frameCount).isEqualTo(frameCount + 1);
    gateway.send(new ServerMessage.HeartbeatReply());
    assertThat(gateway.frameCount).isEqualTo(frameCount + 2);
    assertThat(gateway.drain()).hasSize(10);
  }

  @Test
  void sendsOneFramePerRoundTripOnASlowNetwork() {
    cluster.roundTripMillis = 10;
    cluster.advanceMillis(3100);
    int frameCount = gateway.frameCount;
    for (int millis = 0; millis < 100; millis++) {
      cluster.client.read(NAME, NO_TIMEOUT, handler);
      gateway.send(new ServerMessage.HeartbeatReply());
      cluster.advanceMillis(1);
    }
    assertThat(gateway.frameCount - frameCount).isBetween(10, 11);
    assertThat(gateway.drain()).hasSize(100);
  }
}
