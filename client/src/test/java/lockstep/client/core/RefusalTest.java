package lockstep.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static lockstep.client.core.ScriptedCluster.NODE_IDS;
import static lockstep.client.session.RequestFailure.Kind.OUTCOME_UNKNOWN;
import static lockstep.client.session.RequestFailure.Kind.SHARD_UNREACHABLE;
import static lockstep.client.session.RequestFailure.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import lockstep.client.core.ScriptedCluster.Server;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ShardRoute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deadlines and fail-fast operations on shard 0 of two. */
class RefusalTest {
  private static final ObjectName NAME = findName(0);
  private static final Operation SWAP =
      new Operation.Transact(new Call(null, new byte[1]), List.of(NAME), List.of(), List.of());

  private final ScriptedCluster cluster = ScriptedCluster.connect(2);
  private final Server leader = cluster.servers.get(0);

  private static ObjectName findName(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> ObjectName.of("key-" + index))
        .filter(name -> name.getShard(2) == shard)
        .findFirst()
        .orElseThrow();
  }

  private RecordingHandler submit(Operation operation, boolean failsFast) {
    RecordingHandler handler = new RecordingHandler();
    handler.failsFast = failsFast;
    cluster.client.submit(operation, null, SECONDS.toNanos(30), handler);
    cluster.advanceMillis(0);
    return handler;
  }

  private RecordingHandler read() {
    RecordingHandler handler = new RecordingHandler();
    handler.failsFast = true;
    cluster.client.read(NAME, NO_TIMEOUT, handler);
    cluster.advanceMillis(0);
    return handler;
  }

  private void loseLeader() {
    leader.send(new ServerMessage.RouteChanged(new ShardRoute(0, 2, null, NODE_IDS)));
  }

  private void reportUnreachable(Integer... shards) {
    cluster.advanceMillis(1000);
    sendStatus(shards);
  }

  private void sendStatus(Integer... unreachableShards) {
    cluster.servers.stream()
        .filter(Server::isConnected)
        .toList()
        .forEach(
            server ->
                server.send(
                    new ServerMessage.GatewayStatus(
                        true, NODE_IDS, true, List.of(unreachableShards))));
  }

  @Test
  void resentTransactionCarriesWhatRemainsOfItsTimeout() {
    RecordingHandler handler = submit(SWAP, false);
    leader.acceptAttach();
    ClientMessage.Request first = leader.drainRequests().get(0);
    assertThat(first.remainingMillis()).isBetween(29_990L, 30_001L);
    cluster.advanceMillis(10_000);
    leader.announceLeadership(2);
    leader.acceptAttach();
    ClientMessage.Request second = leader.drainRequests().get(0);
    assertThat(second.sentMillis() - first.sentMillis()).isBetween(10_000L, 10_010L);
    assertThat(second.sentMillis() + second.remainingMillis())
        .isEqualTo(first.sentMillis() + first.remainingMillis());
    leader.reply(1, new Result.NotApplied());
    assertThat(handler.events).containsExactly(UNAVAILABLE);
    assertThat(handler.failure.message()).contains("overloaded");
  }

  @Test
  void refusesOnlyFailFastOperationsThatCannotHaveTakenEffect() {
    RecordingHandler sent = submit(SWAP, true);
    leader.acceptAttach();
    RecordingHandler sentRead = read();
    loseLeader();
    RecordingHandler unsent = submit(SWAP, true);
    RecordingHandler ordinary = submit(SWAP, false);
    RecordingHandler put = submit(new Operation.Put(NAME, new byte[1]), true);
    cluster.advanceMillis(5000);
    assertThat(List.of(sent, sentRead, unsent)).allMatch(handler -> handler.events.isEmpty());

    reportUnreachable(0);
    assertThat(List.of(sentRead, unsent, read(), submit(SWAP, true)))
        .allMatch(handler -> handler.events.equals(List.of(SHARD_UNREACHABLE)));
    assertThat(List.of(sent, ordinary, put)).allMatch(handler -> handler.events.isEmpty());

    leader.drain();
    leader.announceLeadership(3);
    leader.acceptAttach();
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(
            Operation.Transact.class, Operation.Transact.class, Operation.Put.class);
    assertThat(read().events).isEmpty();
  }

  /** Only the gateway may have lost the leader, whenever its report arrives. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 310, 400, 630})
  void searchesTheReplicasBeforeARefusal(int reportDelayMillis) {
    cluster.advanceMillis(5000);
    loseLeader();
    RecordingHandler handler = read();
    cluster.advanceMillis(reportDelayMillis);
    sendStatus(0);
    while (!cluster.servers.stream().allMatch(Server::isConnected) && handler.events.isEmpty()) {
      cluster.advanceMillis(1);
    }

    cluster.advanceMillis(150);
    assertThat(handler.events).isEmpty();
    cluster.advanceMillis(500);
    assertThat(handler.events).containsExactly(SHARD_UNREACHABLE);
  }

  @Test
  void waitsWhileNoShardIsReachable() {
    loseLeader();
    RecordingHandler handler = read();
    reportUnreachable(0, 1);
    cluster.advanceMillis(5000);
    assertThat(handler.events).isEmpty();
  }

  @Test
  void passesOnTheRefusalOfAnotherShard() {
    RecordingHandler write = submit(SWAP, true);
    leader.acceptAttach();
    RecordingHandler read = read();
    leader.reply(1, new Result.ShardUnreachable(1));
    leader.send(new ServerMessage.ReadBlocked(0, 1, 1));
    for (RecordingHandler handler : List.of(write, read)) {
      assertThat(handler.events).containsExactly(SHARD_UNREACHABLE);
      assertThat(handler.failure.message()).contains("shard 1");
    }
  }

  @Test
  void unsentTransactionsLeaveAShardWithAnOutage() {
    ObjectName otherName = findName(1);
    Call call = new Call(null, new byte[1]);
    Operation keyless = new Operation.Transact(call, List.of(), List.of(), List.of());
    Operation predicted =
        new Operation.Transact(call, List.of(NAME, otherName), List.of(), List.of());
    leader.send(new ServerMessage.RouteChanged(new ShardRoute(1, 2, null, NODE_IDS)));
    submit(keyless, false);
    leader.drain();
    leader.send(new ServerMessage.RouteChanged(new ShardRoute(1, 3, 0, NODE_IDS)));
    submit(new Operation.Put(otherName, new byte[1]), false);
    leader.acceptAttach();
    List.of(predicted, SWAP).forEach(operation -> submit(operation, false));
    leader.send(new ServerMessage.NotLeader(0));
    loseLeader();
    leader.drain();
    reportUnreachable(0);
    cluster.advanceMillis(500);
    submit(predicted, false);
    assertThat(leader.drainOperations())
        .extracting(operation -> ((Operation.Transact) operation).keys().size())
        .containsExactly(0, 2, 2);
  }

  /** The client cannot know whether the lost shard has committed it, so no other may run it. */
  @Test
  void sentTransactionWaitsForItsShardUntilItsOutcomeIsUnknown() {
    ObjectName otherName = findName(1);
    submit(new Operation.Put(otherName, new byte[1]), false);
    leader.acceptAttach();
    leader.drain();
    Call call = new Call(null, new byte[1]);
    RecordingHandler handler =
        submit(new Operation.Transact(call, List.of(NAME, otherName), List.of(), List.of()), false);
    leader.acceptAttach();
    leader.drain();
    loseLeader();
    reportUnreachable(0);
    cluster.advanceMillis(500);
    assertThat(leader.drainOperations()).as("requests after the outage").isEmpty();
    cluster.advanceMillis(35_000);
    assertThat(handler.failure.kind()).isEqualTo(OUTCOME_UNKNOWN);
  }
}
