package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static lockstep.client.core.ScriptedCluster.SESSION_ID;
import static lockstep.client.session.RequestFailure.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.client.channel.queue.ChannelQueue;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.Test;

/** The channel is on shard 0, and the key of each transaction on shard 1. */
class ClientClosingTest {
  private static final ObjectName CHANNEL = findName(0);
  private static final ObjectName KEY = findName(1);
  private static final DeliveryId DELIVERY = new DeliveryId(CHANNEL, 1, 1);
  private static final Operation PUT = new Operation.Put(CHANNEL, new byte[1]);
  private static final Operation BARRIER = ChannelQueue.createBarrier(CHANNEL);
  private static final Result DONE = new Result.Done();
  private static final Result NOT_APPLIED = new Result.NotApplied();
  private static final Result RETURNED = new Result.Returned(new byte[1]);

  private final ScriptedCluster cluster = ScriptedCluster.connect(2);
  private final ClientCore client = cluster.client;
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final RecordingHandler handler = new RecordingHandler();

  private static ObjectName findName(int shard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> ObjectName.of("name" + index))
        .filter(name -> name.getShard(2) == shard)
        .findFirst()
        .orElseThrow();
  }

  private void submit(Operation operation) {
    client.submit(operation, null, NO_TIMEOUT, handler);
  }

  private void submitTransaction(List<DeliveryId> deliveries, List<ObjectName> putChannels) {
    handler.areKeysPredicted = true;
    submit(
        new Operation.Transact(new Call(null, new byte[1]), List.of(KEY), deliveries, putChannels));
  }

  private void replyFromOrigin(long sequence, Result result) {
    leader.send(new ServerMessage.Reply(1, SESSION_ID, sequence, CommitReceipt.NONE, result));
  }

  private void startClosing() {
    var unused = client.close();
  }

  @Test
  void putThatTheShardHasNotAdmittedIsNotAbandoned() {
    submit(PUT);
    startClosing();
    leader.acceptAttach();
    cluster.advanceMillis(1000);
    assertThat(leader.drain()).hasOnlyElementsOfType(ClientMessage.Request.class);
    leader.reply(1, DONE);
    leader.reply(2, DONE);
    assertThat(handler.events).containsExactly(DONE);
    assertThat(leader.drain()).containsExactly(new ClientMessage.CloseSession(0));
  }

  @Test
  void putIsSentAgainToANewLeader() {
    submit(PUT);
    leader.acceptAttach();
    startClosing();
    leader.drain();
    ScriptedCluster.Server newLeader = cluster.servers.get(1);
    newLeader.announceLeadership(2);
    newLeader.acceptAttach();
    assertThat(newLeader.drainOperations()).hasExactlyElementsOfTypes(Operation.Put.class);
  }

  @Test
  void blockedPutsFailWithoutEffectAndTheSessionEnds() {
    Operation largePut = new Operation.Put(CHANNEL, new byte[Limits.MAX_VALUE_BYTES]);
    IntStream.range(0, 3).forEach(index -> submit(largePut));
    leader.acceptAttach();
    assertThat(leader.drainOperations()).hasSize(2);
    startClosing();
    cluster.advanceMillis(100);
    assertThat(leader.drainOperations()).containsExactly(BARRIER);
    leader.reply(3, DONE);
    assertThat(leader.drain())
        .containsExactly(new ClientMessage.Abandon(0, 2), new ClientMessage.Abandon(0, 1));
    leader.reply(2, NOT_APPLIED);
    leader.reply(1, NOT_APPLIED);
    assertThat(handler.events).containsExactly(UNAVAILABLE, UNAVAILABLE, UNAVAILABLE);
    assertThat(leader.drain()).containsExactly(new ClientMessage.CloseSession(0));
  }

  @Test
  void transactionThatFollowsAPutOpensASessionOnItsOrigin() {
    submit(PUT);
    leader.acceptAttach();
    submitTransaction(List.of(), List.of(CHANNEL));
    CompletableFuture<Void> closed = client.close();
    leader.drain();
    leader.reply(1, DONE);
    assertThat(leader.acceptAttach().shard()).isEqualTo(1);
    leader.reply(2, DONE);
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));
    replyFromOrigin(1, RETURNED);
    assertThat(handler.events).hasSize(2).last().isInstanceOf(Result.Returned.class);
    assertThat(leader.drain()).endsWith(new ClientMessage.CloseSession(1));
    leader.send(new ServerMessage.SessionExpired(1, SESSION_ID));
    assertThat(closed).isCompleted();
  }

  @Test
  void transactionReopensTheSessionOfItsOrigin() {
    submitTransaction(List.of(), List.of());
    leader.acceptAttach();
    replyFromOrigin(1, RETURNED);
    leader.drain();
    submit(PUT);
    leader.acceptAttach();
    submitTransaction(List.of(), List.of(CHANNEL));
    startClosing();
    assertThat(leader.drain()).contains(new ClientMessage.CloseSession(1));
    leader.reply(1, DONE);
    leader.send(new ServerMessage.SessionExpired(1, SESSION_ID));
    assertThat(handler.events).doesNotContain(UNAVAILABLE);
    leader.acceptAttach();
    assertThat(leader.drainOperations()).hasExactlyElementsOfTypes(Operation.Transact.class);
  }

  @Test
  void sessionOfADeliveryOutlastsTheTransactionThatUsesIt() {
    submit(new Operation.CheckDelivery(DELIVERY));
    leader.acceptAttach();
    leader.reply(1, DONE);
    leader.drain();
    submitTransaction(List.of(DELIVERY), List.of());
    leader.acceptAttach();
    startClosing();
    assertThat(leader.drain()).hasOnlyElementsOfType(ClientMessage.Request.class);
    replyFromOrigin(1, RETURNED);
    assertThat(leader.drain())
        .containsExactlyInAnyOrder(
            new ClientMessage.CloseSession(0), new ClientMessage.CloseSession(1));
  }

  private void closeWithUnansweredTransaction() {
    submitTransaction(List.of(), List.of());
    leader.acceptAttach();
    leader.drain();
    startClosing();
    cluster.advanceMillis(200);
    assertThat(leader.drain()).containsExactly(new ClientMessage.Abandon(1, 1));
  }

  @Test
  void transactionThatWaitsForRoomFailsWithoutEffect() {
    closeWithUnansweredTransaction();
    replyFromOrigin(1, new Result.ChannelFull(CHANNEL));
    assertThat(handler.events).containsExactly(UNAVAILABLE);
    assertThat(leader.drain()).containsExactly(new ClientMessage.CloseSession(1));
  }

  @Test
  void slowTransactionThatNeedsNoRoomIsSubmittedAgain() {
    closeWithUnansweredTransaction();
    replyFromOrigin(1, NOT_APPLIED);
    assertThat(leader.drainOperations()).hasExactlyElementsOfTypes(Operation.Transact.class);
    replyFromOrigin(2, RETURNED);
    assertThat(handler.events).singleElement().isInstanceOf(Result.Returned.class);
  }
}
