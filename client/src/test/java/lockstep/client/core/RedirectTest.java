package lockstep.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lockstep.client.session.RequestFailure.Kind.SHARD_UNREACHABLE;
import static lockstep.client.session.RequestFailure.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.client.core.ScriptedCluster.Server;
import lockstep.client.session.Cancellable;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The origin of a transaction cannot reach the shard that it needs. */
class RedirectTest {
  private static final Operation TRANSACTION =
      new Operation.Transact(new Call(null, new byte[1]), List.of(), List.of(), List.of());

  private final ScriptedCluster cluster = ScriptedCluster.connect(2);
  private final Server leader = cluster.servers.get(0);
  private final RecordingHandler handler = new RecordingHandler();
  private int neededShard;

  private ClientMessage.Request acceptRequest() {
    leader.acceptAttach();
    return leader.drainRequests().get(0);
  }

  private Cancellable submitAndRefuse(boolean failsFast, int timeoutSeconds) {
    handler.failsFast = failsFast;
    handler.areKeysPredicted = true;
    Cancellable transaction =
        cluster.client.submit(TRANSACTION, null, SECONDS.toNanos(timeoutSeconds), handler);
    cluster.advanceMillis(0);
    refuseRequest(acceptRequest());
    return transaction;
  }

  private void refuseRequest(ClientMessage.Request request) {
    assertThat(request.failsFast()).isTrue();
    neededShard = 1 - request.shard();
    sendReply(request, new Result.ShardUnreachable(neededShard));
    assertThat(handler.events).isEmpty();
  }

  private void sendReply(ClientMessage.Request request, Result result) {
    leader.send(
        new ServerMessage.Reply(
            request.shard(), request.sessionId(), request.sequence(), CommitReceipt.NONE, result));
  }

  private void answerProbe() {
    assertThat(leader.drain()).hasAtLeastOneElementOfType(ClientMessage.Read.class);
    leader.send(new ServerMessage.ReadReply(neededShard, 1, CommitReceipt.NONE, null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionMovesToAShardThatAnswers(boolean failsFast) {
    submitAndRefuse(failsFast, 30);
    answerProbe();
    ClientMessage.Request request = acceptRequest();
    assertThat(request.shard()).isEqualTo(neededShard);
    refuseRequest(request);
    answerProbe();
    assertThat(leader.drainRequests())
        .as("the last redirect")
        .singleElement()
        .matches(last -> last.shard() == neededShard && last.failsFast() == failsFast);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "delivery", "channel"})
  void transactionLeavesTheShardOfAPredictedName(String kind) {
    checkRedirectOfPrediction(kind);
  }

  @Test
  void resubmissionCarriesTheRecordedValues() {
    handler.areKeysPredicted = true;
    cluster.client.submit(TRANSACTION, null, SECONDS.toNanos(30), handler);
    cluster.advanceMillis(0);
    ClientMessage.Request request = acceptRequest();
    neededShard = 1 - request.shard();
    RecordedValues values = new RecordedValues(1, 2, List.of(3L));
    sendReply(request, new Result.ShardUnreachable(neededShard).attachValues(values));
    answerProbe();
    assertThat(((Operation.Transact) acceptRequest().operation()).recordedValues())
        .isEqualTo(values);
  }

  @Test
  void failFastTransactionLeavesTheShardOfAPredictedName() {
    handler.failsFast = true;
    checkRedirectOfPrediction("key");
  }

  private void checkRedirectOfPrediction(String kind) {
    ObjectName name = ObjectName.of("unused");
    handler.areKeysPredicted = true;
    cluster.client.submit(
        new Operation.Transact(
            new Call(null, new byte[1]),
            kind.equals("key") ? List.of(name) : List.of(),
            kind.equals("delivery") ? List.of(new DeliveryId(name, 1, 1)) : List.of(),
            kind.equals("channel") ? List.of(name) : List.of()),
        null,
        SECONDS.toNanos(30),
        handler);
    cluster.advanceMillis(0);
    refuseRequest(acceptRequest());
    answerProbe();
    assertThat(acceptRequest().shard()).isEqualTo(neededShard);
  }

  @Test
  void originIsAskedAgainWhileTheShardIsSilent() {
    submitAndRefuse(false, 30);
    for (int round = 0; round < 3; round++) {
      cluster.advanceMillis(2200);
      List<ClientMessage.Request> requests = leader.drainRequests();
      assertThat(requests).singleElement().matches(request -> request.shard() != neededShard);
      refuseRequest(requests.get(0));
    }
    assertThat(handler.events).isEmpty();
  }

  @Test
  void transactionMovesToAShardThatAnswersOnlyALaterProbe() {
    submitAndRefuse(false, 30);
    cluster.advanceMillis(3000);
    refuseRequest(leader.drainRequests().get(0));
    assertThat(leader.drain()).hasAtLeastOneElementOfType(ClientMessage.Read.class);
    leader.send(new ServerMessage.ReadReply(neededShard, 2, CommitReceipt.NONE, null));
    assertThat(acceptRequest().shard()).isEqualTo(neededShard);
  }

  @Test
  void failFastTransactionIsRefusedForASilentShard() {
    submitAndRefuse(true, 30);
    cluster.advanceMillis(3000);
    assertThat(handler.events).containsExactly(SHARD_UNREACHABLE);
  }

  @Test
  void timeoutDuringTheProbeIsDefinite() {
    submitAndRefuse(false, 1);
    cluster.advanceMillis(1500);
    assertThat(handler.events).containsExactly(UNAVAILABLE);
    assertThat(leader.drainRequests()).isEmpty();
  }

  @Test
  void cancelledTransactionIsNotSentAgain() {
    submitAndRefuse(false, 30).cancel();
    cluster.advanceMillis(3000);
    assertThat(handler.events).containsExactly(UNAVAILABLE);
    assertThat(leader.drainRequests()).isEmpty();
  }
}
