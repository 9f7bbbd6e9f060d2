package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static lockstep.client.core.ScriptedCluster.SESSION_ID;
import static lockstep.client.session.RequestFailure.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import lockstep.client.channel.queue.ChannelQueue;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.Call;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TakersTest {
  private static final ObjectName CHANNEL = ObjectName.of("tasks");
  private static final Operation CANCEL_DEMAND = new Operation.CancelDemand(CHANNEL);
  private static final Operation REDUCE_DEMAND = new Operation.ReduceDemand(CHANNEL, 1, 0);
  private static final Result DONE = new Result.Done();
  private static final Result PROMISE_RESULT =
      new Result.ChannelOpened(new ChannelBuffer(ChannelBuffer.Kind.PROMISE, 1));

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ClientCore client = cluster.client;
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final ScriptedCluster.Server follower = cluster.servers.get(1);
  private final RecordingHandler handler = new RecordingHandler();

  private static DeliveredValue createValue(long valueId, long takerEpoch) {
    return new DeliveredValue(new DeliveryId(CHANNEL, valueId, 1), takerEpoch, 1, new byte[0]);
  }

  private static ServerMessage createDelivered(long number) {
    return new ServerMessage.Delivered(0, SESSION_ID, number, 0, createValue(number, 1));
  }

  private static Operation createGiveBack(long valueId) {
    return new Operation.Nack(new DeliveryId(CHANNEL, valueId, 1), false);
  }

  @Test
  void readsArePacedOnlyWhileATakeWaits() {
    ObjectName atom = ObjectName.of("atom");
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    client.read(atom, NO_TIMEOUT, handler);
    cluster.advanceMillis(0);
    assertThat(cluster.pacedRequestCount).isEqualTo(1);
    leader.send(createDelivered(1));
    client.read(atom, NO_TIMEOUT, handler);
    cluster.advanceMillis(0);
    assertThat(cluster.pacedRequestCount).isEqualTo(1);
    var unused = client.close();
    cluster.advanceMillis(3000);
    assertThat(cluster.pacedRequestCount).isZero();
  }

  @Test
  void mergesTakesIntoOneDemandAheadOfALaterOffer() {
    client.take(CHANNEL, handler);
    client.take(CHANNEL, handler);
    client.submit(new Operation.Offer(CHANNEL, new byte[0]), null, NO_TIMEOUT, handler);
    leader.acceptAttach(SESSION_ID, 7);
    assertThat(leader.drainOperations())
        .hasSize(2)
        .startsWith(new Operation.AddDemand(CHANNEL, 7, 2));
  }

  /** Fills the budget while three takes wait, and returns the bytes that it has charged. */
  private long deliverToAFullBudget() {
    IntStream.range(0, 3).forEach(index -> client.take(CHANNEL, handler));
    leader.acceptAttach();
    leader.reply(1, DONE);
    leader.drain();
    long chargedBytes = Long.MAX_VALUE / 2;
    client.getBudget().deliveries.addUsage(chargedBytes);
    leader.send(createDelivered(1));
    assertThat(leader.drainOperations()).containsExactly(CANCEL_DEMAND, createGiveBack(1));
    return chargedBytes;
  }

  @Test
  void givesValuesBackInOrderWhileTheBudgetIsFull() {
    client.getBudget().deliveries.addUsage(-deliverToAFullBudget());
    leader.send(createDelivered(2));
    leader.reply(2, DONE);
    assertThat(leader.drainOperations())
        .containsExactly(createGiveBack(2), new Operation.AddDemand(CHANNEL, 1, 3));
    assertThat(handler.events).isEmpty();
  }

  @Test
  void failsTakesIfTheBudgetStaysFull() {
    deliverToAFullBudget();
    leader.reply(2, DONE);
    leader.reply(3, DONE);
    cluster.advanceMillis(9000);
    assertThat(leader.drainOperations()).isEmpty();
    assertThat(handler.events).isEmpty();
    cluster.advanceMillis(2000);
    assertThat(handler.events).hasSize(3).containsOnly(RequestFailure.Kind.LIMIT_EXCEEDED);
  }

  @Test
  void resumesDeliveriesAfterTheLastNumberAndDropsDuplicates() {
    IntStream.range(0, 3).forEach(index -> client.take(CHANNEL, handler));
    leader.acceptAttach();
    leader.reply(1, DONE);
    leader.send(createDelivered(1));
    follower.announceLeadership(2);
    leader.send(createDelivered(3));
    assertThat(follower.acceptAttach().lastDeliveryNumber()).isEqualTo(1);
    follower.send(createDelivered(1), createDelivered(2));
    assertThat(handler.events).containsExactly("value 1", "value 2");

    assertThat(follower.drainOperations()).isEmpty();
  }

  @Test
  void keepsDemandForAnOfferAfterALeaderChange() {
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.reply(1, DONE);
    follower.announceLeadership(2);
    follower.acceptAttach();
    Operation offer = new Operation.Offer(CHANNEL, new byte[0]);
    client.submit(offer, null, NO_TIMEOUT, handler);
    assertThat(follower.drainOperations()).singleElement().isInstanceOf(Operation.Offer.class);
  }

  @Test
  void renewsPromiseDemandWhoseResultArrivesAfterALeaderChange() {
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    follower.announceLeadership(2);
    follower.acceptAttach();
    follower.drain();
    follower.reply(1, PROMISE_RESULT);
    assertThat(follower.drainOperations()).containsExactly(CANCEL_DEMAND);
    follower.reply(2, DONE);
    assertThat(follower.drainOperations()).containsExactly(new Operation.AddDemand(CHANNEL, 1, 1));
  }

  @Test
  void renewsDemandThatALostCopyOfAPromisedValueMayHaveUsed() {
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.reply(1, PROMISE_RESULT);
    follower.announceLeadership(2);
    follower.acceptAttach();
    assertThat(follower.drainOperations()).containsExactly(CANCEL_DEMAND);
    follower.reply(2, DONE);
    assertThat(follower.drainOperations()).containsExactly(new Operation.AddDemand(CHANNEL, 1, 1));
  }

  /** Leaves request 2, which withdraws a take, unanswered. */
  private void withdrawTake() {
    Cancellable take = client.take(CHANNEL, new RecordingHandler());
    leader.acceptAttach();
    leader.reply(1, DONE);
    leader.drain();
    take.cancel();
    assertThat(leader.drainOperations()).containsExactly(REDUCE_DEMAND);
  }

  @Test
  void aWithdrawnTakeHidesNoEarlierOrLaterTakeFromAnOffer() {
    client.take(CHANNEL, handler);
    withdrawTake();
    client.take(CHANNEL, handler);
    client.submit(new Operation.Offer(CHANNEL, new byte[0]), null, NO_TIMEOUT, handler);
    assertThat(leader.drainOperations())
        .hasSize(2)
        .startsWith(new Operation.AddDemand(CHANNEL, 1, 1));
    leader.reply(2, new Result.DemandReduced(1));
    assertThat(leader.drainOperations()).isEmpty();
  }

  @Test
  void withdrawalLeavesTheDemandOfLaterTakes() {
    List<Cancellable> takes =
        IntStream.range(0, 5).mapToObj(index -> client.take(CHANNEL, handler)).toList();
    leader.acceptAttach();
    leader.drain();
    IntStream.of(0, 1, 3).forEach(index -> takes.get(index).cancel());
    assertThat(leader.drainOperations())
        .containsExactly(
            new Operation.ReduceDemand(CHANNEL, 2, 2), new Operation.ReduceDemand(CHANNEL, 1, 1));
    leader.send(createDelivered(1));
    leader.reply(2, new Result.DemandReduced(1));
    leader.reply(3, new Result.DemandReduced(1));
    assertThat(handler.events).containsExactly("value 1", "empty", "empty");
    assertThat(leader.drainOperations()).isEmpty();
  }

  @Test
  void takeGetsItsValueWhileAnotherChannelFillsTheBudget() {
    ClientMemoryBudget.Share other =
        client.getBudget().deliveries.forHolder(ObjectName.of("other"));
    while (!other.isFull()) {
      other.addUsage(1 << 20);
    }
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.send(createDelivered(1));
    assertThat(handler.events).containsExactly("value 1");
  }

  @Test
  void revokesDeliveriesAndRenewsDemandWhenTheTakerExpires() {
    client.take(CHANNEL, handler);
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.drain();
    leader.send(createDelivered(1));
    assertThat(handler.epoch.hasEnded()).isFalse();
    leader.send(new ServerMessage.TakerExpired(0, SESSION_ID, 2), createDelivered(2));
    assertThat(handler.epoch.hasEnded()).isTrue();
    assertThat(handler.events).containsExactly("value 1");
    assertThat(leader.drainOperations()).containsExactly(new Operation.AddDemand(CHANNEL, 2, 1));
  }

  @Test
  void keepsWaitingOnANewSession() {
    client.take(CHANNEL, handler);
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.send(createDelivered(1));
    leader.drain();
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));
    assertThat(handler.epoch.hasEnded()).isTrue();
    assertThat(leader.acceptAttach(SESSION_ID + 1, 1).lastDeliveryNumber()).isZero();
    assertThat(leader.drainOperations()).containsExactly(new Operation.AddDemand(CHANNEL, 1, 1));
  }

  @Test
  void doesNotApplyAnOldDrainedNoticeToALaterTake() {
    ServerMessage drained = new ServerMessage.ChannelDrained(0, SESSION_ID, CHANNEL, 2);
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.send(drained);
    client.take(CHANNEL, handler);
    leader.send(drained);
    assertThat(handler.events).containsExactly("drained");
    assertThat(leader.drainOperations()).endsWith(CANCEL_DEMAND);
    leader.reply(2, DONE);
    assertThat(leader.drainOperations()).containsExactly(new Operation.AddDemand(CHANNEL, 1, 1));
  }

  @Test
  void givesBackTheValueOfAPollThatTimedOut() {
    client.poll(CHANNEL, TimeUnit.SECONDS.toNanos(1), handler);
    leader.acceptAttach();
    cluster.advanceMillis(1500);
    assertThat(handler.events).containsExactly(RequestFailure.Kind.OUTCOME_UNKNOWN);
    leader.drain();
    leader.reply(1, new Result.Taken(createValue(4, 1)));
    assertThat(leader.drainOperations()).containsExactly(createGiveBack(4));
    assertThat(handler.failure.resolution()).isCompletedWithValue(new Result.NotApplied());
  }

  @Test
  void pollOfferAndReservationThatDependOnALostShardFail() {
    client.poll(CHANNEL, NO_TIMEOUT, handler);
    client.submit(new Operation.Offer(CHANNEL, new byte[0]), null, NO_TIMEOUT, handler);
    client.reserve(CHANNEL, false, NO_TIMEOUT, handler);
    leader.acceptAttach();
    List.of(1L, 2L, 3L).forEach(sequence -> leader.reply(sequence, new Result.ShardUnreachable(1)));
    assertThat(handler.events).hasSize(3).containsOnly(RequestFailure.Kind.SHARD_UNREACHABLE);
  }

  @Test
  void offerThatIsRefusedForALostShardAfterItsTimeoutHadNoEffect() {
    Operation offer = new Operation.Offer(CHANNEL, new byte[0]);
    client.submit(offer, null, TimeUnit.SECONDS.toNanos(1), handler);
    leader.acceptAttach();
    cluster.advanceMillis(1500);
    leader.reply(1, new Result.ShardUnreachable(1));
    assertThat(handler.failure.resolution()).isCompletedWithValue(new Result.NotApplied());
  }

  /** Leaves request 1, a poll that has timed out, unanswered. */
  private void expirePoll() {
    client.poll(CHANNEL, TimeUnit.SECONDS.toNanos(1), new RecordingHandler());
    leader.acceptAttach();
    cluster.advanceMillis(1500);
    leader.drain();
  }

  private void putBehindTakeAndExpiredPoll() {
    expirePoll();
    Operation put = new Operation.Put(CHANNEL, new byte[1]);
    client.take(CHANNEL, handler);
    client.submit(put, null, NO_TIMEOUT, new RecordingHandler());
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(Operation.AddDemand.class, Operation.Put.class);
  }

  @Test
  void putOfAnotherThreadDoesNotOvertakeATakeBehindAnExpiredPoll() {
    expirePoll();
    Operation put = new Operation.Put(CHANNEL, new byte[1]);
    client.take(CHANNEL, handler);
    CompletableFuture.runAsync(
            () -> client.submit(put, null, NO_TIMEOUT, new RecordingHandler()),
            task -> new Thread(task).start())
        .join();
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(Operation.AddDemand.class, Operation.Put.class);
  }

  static List<Operation> listOperationsThatSeeTakes() {
    return List.of(
        new Operation.DeleteChannel(CHANNEL),
        new Operation.Reserve(CHANNEL, true),
        new Operation.Transact(
            new Call(null, new byte[1]), List.of(), List.of(), List.of(CHANNEL)));
  }

  @ParameterizedTest
  @MethodSource("listOperationsThatSeeTakes")
  void operationDoesNotOvertakeATakeBehindAnExpiredPoll(Operation operation) {
    expirePoll();
    client.take(CHANNEL, handler);
    client.submit(operation, null, NO_TIMEOUT, new RecordingHandler());
    cluster.advanceMillis(0);
    leader.reply(2, DONE);
    assertThat(leader.drainOperations())
        .filteredOn(sent -> !sent.equals(ChannelQueue.createBarrier(CHANNEL)))
        .hasExactlyElementsOfTypes(Operation.AddDemand.class, operation.getClass());
  }

  @Test
  void transactionWithAnUnpredictedPutDoesNotOvertakeATakeBehindAnExpiredPoll() {
    expirePoll();
    client.take(CHANNEL, handler);
    Operation transaction =
        new Operation.Transact(new Call(null, new byte[1]), List.of(), List.of(), List.of());
    client.submit(transaction, null, NO_TIMEOUT, new RecordingHandler());
    List<Operation> operations = new ArrayList<>(leader.drainOperations());
    leader.reply(1, new Result.WouldBlock());
    operations.addAll(leader.drainOperations());
    assertThat(operations)
        .hasExactlyElementsOfTypes(Operation.AddDemand.class, Operation.Transact.class);
  }

  @Test
  void putDoesNotOvertakeATakeBehindACancelledTake() {
    startWithdrawal();
    client.take(CHANNEL, handler);
    client.submit(new Operation.Put(CHANNEL, new byte[1]), null, NO_TIMEOUT, handler);
    List<Operation> operations = new ArrayList<>(leader.drainOperations());
    leader.reply(2, new Result.DemandReduced(1));
    operations.addAll(leader.drainOperations());
    assertThat(operations)
        .hasExactlyElementsOfTypes(Operation.AddDemand.class, Operation.Put.class);
  }

  @Test
  void putDoesNotOvertakeATakeBehindAnUnansweredPoll() {
    putBehindTakeAndExpiredPoll();
    leader.reply(1, new Result.WouldBlock());
    leader.send(createDelivered(1));
    assertThat(handler.events).containsExactly("value 1");
  }

  @Test
  void takeBehindAnUnansweredPollStartsInTheNextSession() {
    expirePoll();
    client.take(CHANNEL, handler);
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));
    leader.acceptAttach(SESSION_ID + 1, 1);
    assertThat(leader.drainOperations()).containsExactly(new Operation.AddDemand(CHANNEL, 1, 1));
  }

  /** Leaves request 2, which withdraws a take, unanswered. */
  private void startWithdrawal() {
    Cancellable take = client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.reply(1, DONE);
    leader.drain();
    take.cancel();
    assertThat(leader.drainOperations()).containsExactly(REDUCE_DEMAND);
  }

  @Test
  void takeThatTimesOutGetsTheValueUnderWay() {
    startWithdrawal();
    leader.send(createDelivered(1));
    leader.reply(2, new Result.DemandReduced(0));
    assertThat(handler.events).containsExactly("value 1");
    assertThat(leader.drainOperations()).isEmpty();
  }

  @Test
  void withdrawnTakeEndsWhenTheShardConfirms() {
    startWithdrawal();
    assertThat(handler.events).isEmpty();
    leader.reply(2, new Result.DemandReduced(1));
    assertThat(handler.events).containsExactly("empty");
  }

  @Test
  void cancelledTakeGetsItsValueFromALateShard() {
    startWithdrawal();
    cluster.advanceMillis(2000);
    assertThat(handler.events).isEmpty();
    leader.send(createDelivered(1));
    assertThat(handler.events).containsExactly("value 1");
  }

  @Test
  void valueUnderWayGoesToTheTakeBeforeACancelledOne() {
    RecordingHandler earlierHandler = new RecordingHandler();
    client.take(CHANNEL, earlierHandler);
    startWithdrawal();
    leader.send(createDelivered(1));
    leader.reply(2, new Result.DemandReduced(1));
    assertThat(earlierHandler.events).containsExactly("value 1");
    assertThat(handler.events).containsExactly("empty");
    assertThat(leader.drainOperations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takeWhoseDemandIsUnsentEndsWithoutTheShard(boolean isDemandMerged) {
    client.take(CHANNEL, new RecordingHandler());
    if (!isDemandMerged) {
      cluster.advanceMillis(0);
    }
    client.take(CHANNEL, handler).cancel();
    cluster.advanceMillis(0);
    assertThat(handler.events).containsExactly("empty");
    leader.acceptAttach();
    assertThat(leader.drainOperations()).containsExactly(new Operation.AddDemand(CHANNEL, 1, 1));
  }

  @Test
  void closingTheClientEndsAnUnansweredWithdrawal() {
    startWithdrawal();
    var unused = client.close();
    cluster.advanceMillis(3000);
    assertThat(handler.events).containsExactly(UNAVAILABLE);
  }

  @Test
  void pollsAgainIfTheRetainedResultWasRevoked() {
    client.poll(CHANNEL, NO_TIMEOUT, handler);
    leader.acceptAttach();
    follower.announceLeadership(2);
    follower.acceptAttach(SESSION_ID, 2);
    follower.reply(1, new Result.Taken(createValue(4, 1)));
    follower.reply(2, new Result.Taken(createValue(5, 2)));
    assertThat(handler.events).containsExactly("value 5");
  }

  @Test
  void cancelsAReservationThatIsGrantedTooLate() {
    Cancellable reservation = client.reserve(CHANNEL, true, NO_TIMEOUT, handler);
    leader.acceptAttach();
    leader.drain();
    reservation.cancel();
    assertThat(leader.drain()).containsExactly(new ClientMessage.Abandon(0, 1));
    leader.reply(1, DONE);
    assertThat(leader.drainOperations())
        .containsExactly(new Operation.CancelReservation(CHANNEL, 1));
    assertThat(handler.events).containsExactly(UNAVAILABLE);
  }

  @Test
  void doesNotUseAReservationOfAnExpiredSession() {
    client.reserve(CHANNEL, true, NO_TIMEOUT, handler);
    leader.acceptAttach();
    leader.reply(1, DONE);
    leader.drain();
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));
    handler.reservation.put(new byte[0], handler);
    leader.acceptAttach(SESSION_ID + 1, 1);
    assertThat(leader.drainOperations()).hasExactlyElementsOfTypes(Operation.Put.class);
  }

  @Test
  void cancelsDemandThatTheShardNoLongerHas() {
    Cancellable take = client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.reply(1, DONE);
    leader.drain();
    take.cancel();
    assertThat(leader.drainOperations()).containsExactly(REDUCE_DEMAND);

    leader.reply(2, new Result.DemandReduced(0));
    assertThat(leader.drainOperations()).containsExactly(CANCEL_DEMAND);
    leader.reply(3, DONE);
    assertThat(handler.events).containsExactly("empty");
    assertThat(leader.drainOperations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateNewsOfADeletionEndsNoTakeThatStartedAfterIt(boolean isFailedDemand) {
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    client.take(CHANNEL, handler);
    assertThat(leader.drainOperations()).hasSize(2);
    if (isFailedDemand) {
      leader.reply(1, new Result.Failed(FailureKind.NOT_FOUND, "absent"));
    } else {
      leader.send(new ServerMessage.ChannelDrained(0, SESSION_ID, CHANNEL, 2));
    }
    leader.send(createDelivered(1));
    assertThat(handler.events).containsExactly("drained", "value 1");
  }

  @Test
  void takeEndsIfTheShardReportsTheEndWhileItAppliesEachDemand() {
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.send(new ServerMessage.ChannelDrained(0, SESSION_ID, CHANNEL, 1));
    leader.reply(1, DONE);
    leader.reply(2, DONE);
    leader.send(new ServerMessage.ChannelDrained(0, SESSION_ID, CHANNEL, 3));
    assertThat(handler.events).containsExactly("drained");
  }

  @Test
  void confirmsADeletionThatFindsNoTake() {
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.send(createDelivered(1));
    leader.drain();
    leader.send(new ServerMessage.ChannelDrained(0, SESSION_ID, CHANNEL, 2));
    assertThat(leader.drainOperations()).containsExactly(CANCEL_DEMAND);
  }

  @Test
  void laterTakeDoesNotInheritAValueThatMayHaveBeenOvertaken() {
    startWithdrawal();
    RecordingHandler laterHandler = new RecordingHandler();
    client.take(CHANNEL, laterHandler);
    leader.drain();
    leader.send(createDelivered(1));
    assertThat(laterHandler.events).isEmpty();
    assertThat(handler.events).containsExactly("value 1");
  }
}
