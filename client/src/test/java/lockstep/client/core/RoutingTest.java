package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static lockstep.client.core.ScriptedCluster.NODE_IDS;
import static lockstep.client.session.RequestFailure.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ShardRoute;
import org.junit.jupiter.api.Test;

class RoutingTest {
  private static final ObjectName NAME = ObjectName.of("counter");
  private static final Result DONE = new Result.Done();

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ClientCore client = cluster.client;
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final ScriptedCluster.Server follower = cluster.servers.get(1);
  private final RecordingHandler handler = new RecordingHandler();

  @Test
  void namesEachServerAndItsErrorWhenNoneIsReachable() {
    ScriptedCluster unreachable = new ScriptedCluster(1);
    unreachable.servers.get(0).isDown = true;
    CompletableFuture<Void> connected = unreachable.client.connect(TimeUnit.SECONDS.toNanos(10));
    unreachable.client.read(NAME, TimeUnit.SECONDS.toNanos(1), handler);
    unreachable.advanceMillis(10_000);

    assertThat(connected).isCompletedExceptionally();
    assertThatThrownBy(connected::join).hasMessageContaining("server-0:7400 (connection refused)");
    assertThat(handler.events).containsExactly(UNAVAILABLE);
    assertThat(unreachable.servers.get(0).connectCount).isBetween(10, 50);
  }

  @Test
  void refusesAServerOfAnotherCluster() {
    leader.clusterId++;
    leader.disconnect();
    cluster.advanceMillis(1000);
    assertThat(leader.isConnected()).isFalse();
    assertThat(follower.isConnected()).isTrue();
  }

  @Test
  void resendsAReadAfterReconnectingAndToANewLeader() {
    client.read(NAME, NO_TIMEOUT, handler);
    List<ClientMessage> read = leader.drain();
    leader.disconnect();
    cluster.advanceMillis(20);
    assertThat(leader.drain()).isEqualTo(read).hasSize(1);
    leader.send(new ServerMessage.RouteChanged(new ShardRoute(0, 2, 1, NODE_IDS)));
    follower.announceLeadership(2);
    assertThat(follower.drain()).isEqualTo(read);
    follower.send(
        new ServerMessage.ReadReply(0, 1, CommitReceipt.NONE, null),
        new ServerMessage.ReadReply(0, 1, CommitReceipt.NONE, null));
    assertThat(handler.events).containsExactly("absent");
  }

  @Test
  void connectsToANewLeaderWithoutWaitingForItsBackoff() {
    follower.isDown = true;
    if (follower.isConnected()) {
      follower.disconnect();
    }
    client.read(NAME, NO_TIMEOUT, handler);
    cluster.advanceMillis(10_000);
    follower.isDown = false;
    leader.send(new ServerMessage.RouteChanged(new ShardRoute(0, 2, 1, NODE_IDS)));
    follower.announceLeadership(2);
    assertThat(follower.drain()).hasExactlyElementsOfTypes(ClientMessage.Read.class);
  }

  @Test
  void reachesANodeAfterAnotherHasAnsweredAtItsAddress() {
    cluster.cachedHosts.put("server-0", "ip-1");
    leader.disconnect();
    client.read(NAME, NO_TIMEOUT, handler);
    cluster.advanceMillis(5000);
    assertThat(leader.drain()).isEmpty();

    cluster.cachedHosts.clear();
    cluster.advanceMillis(1000);
    assertThat(leader.drain()).hasExactlyElementsOfTypes(ClientMessage.Read.class);
  }

  @Test
  void reachesANodeWhoseNameIsCachedWithAnOldAddress() {
    cluster.cachedHosts.put("server-0", "ip-2");
    cluster.servers.get(2).isDown = true;
    cluster.reportsResolvedAddresses = true;
    follower.disconnect();
    leader.disconnect();
    client.read(NAME, NO_TIMEOUT, handler);
    cluster.advanceMillis(1000);
    assertThat(leader.drain()).hasExactlyElementsOfTypes(ClientMessage.Read.class);
  }

  @Test
  void replacesASilentConnection() {
    client.read(NAME, NO_TIMEOUT, handler);
    cluster.advanceMillis(1500);
    leader.isSilent = true;
    cluster.advanceMillis(4000);
    assertThat(leader.connectCount).isEqualTo(1);
    cluster.advanceMillis(1000);
    assertThat(leader.connectCount).isEqualTo(2);
    assertThat(follower.connectCount).isEqualTo(1);
  }

  @Test
  void keepsConnectionsAcrossItsOwnPause() {
    cluster.pauseMillis(60_000);
    cluster.advanceMillis(10_000);
    assertThat(leader.connectCount).isEqualTo(1);
  }

  @Test
  void schedulesNoTaskPerRequestAndFewWhenIdle() {
    long initialCount = cluster.getTaskCount();
    for (int index = 0; index < 1000; index++) {
      client.submit(new Operation.Unwatch(NAME), null, TimeUnit.SECONDS.toNanos(30), handler);
    }
    leader.acceptAttach();
    assertThat(leader.drain()).hasSize(1000);
    assertThat(cluster.getTaskCount() - initialCount).isLessThan(20);

    LongStream.rangeClosed(1, 1000).forEach(sequence -> leader.reply(sequence, DONE));
    long idleCount = cluster.getTaskCount();
    cluster.advanceMillis(100_000);
    // Each second: four ticks, and for each of three servers a heartbeat and its reply.
    assertThat(cluster.getTaskCount() - idleCount).isLessThan(100 * 11);
  }

  @Test
  void transactionGoesToTheShardOfItsFirstKey() {
    ScriptedCluster sharded = ScriptedCluster.connect(3);
    ScriptedCluster.Server server = sharded.servers.get(0);
    List<ObjectName> names = IntStream.range(0, 3).mapToObj(RoutingTest::findNameOnShard).toList();
    Operation transact =
        new Operation.Transact(
            new Call(null, new byte[0]),
            names.subList(0, 2),
            List.of(new DeliveryId(names.get(2), 1, 1)),
            List.of());
    sharded.client.submit(transact, null, NO_TIMEOUT, handler);
    assertThat(server.acceptAttach().shard()).isZero();
  }

  @Test
  void transactionWithoutKeysAvoidsAShardWhoseLeaderIsDown() {
    ScriptedCluster sharded = ScriptedCluster.connect(2);
    ScriptedCluster.Server server = sharded.servers.get(0);
    Operation transact =
        new Operation.Transact(new Call(null, new byte[0]), List.of(), List.of(), List.of());
    for (int shard = 0; shard < 2; shard++) {
      int term = 2 + shard;
      server.send(
          new ServerMessage.RouteChanged(new ShardRoute(shard, term, 0, NODE_IDS)),
          new ServerMessage.RouteChanged(new ShardRoute(1 - shard, term, null, NODE_IDS)));
      sharded.client.submit(transact, null, NO_TIMEOUT, handler);
      assertThat(server.acceptAttach().shard()).isEqualTo(shard);
      server.drain();
    }
  }

  private static ObjectName findNameOnShard(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> ObjectName.of("key" + index))
        .filter(name -> name.getShard(3) == shard)
        .findFirst()
        .orElseThrow();
  }
}
