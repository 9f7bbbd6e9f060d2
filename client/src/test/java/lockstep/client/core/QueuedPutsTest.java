package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import lockstep.client.channel.queue.ChannelQueue;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.UnadmittedPuts;
import org.junit.jupiter.api.Test;

/** Operations of a client whose own puts and transactions wait for room. */
class QueuedPutsTest {
  private static final ObjectName CHANNEL = ObjectName.of("tasks");
  private static final DeliveryId DELIVERY = new DeliveryId(CHANNEL, 1, 1);
  private static final Operation LARGE_PUT =
      new Operation.Put(CHANNEL, new byte[Limits.MAX_VALUE_BYTES]);
  private static final Operation BARRIER = new Operation.CancelReservation(CHANNEL, 0);
  private static final Result DONE = new Result.Done();

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ClientCore client = cluster.client;
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final RecordingHandler handler = new RecordingHandler();
  private final RecordingHandler putHandler = new RecordingHandler();

  private void submitWaiting(Operation operation, int count) {
    for (int index = 0; index < count; index++) {
      client.submit(operation, null, NO_TIMEOUT, putHandler);
    }
    leader.acceptAttach();
    assertThat(leader.drainOperations()).hasSizeLessThan(count);
  }

  /** Sends puts 1 and 2, and queues a third. */
  private void queueOnePut() {
    submitWaiting(LARGE_PUT, 3);
  }

  private List<Operation> submitOperation(Operation operation) {
    client.submit(operation, null, NO_TIMEOUT, handler);
    return leader.drainOperations();
  }

  private static Operation createTransaction(
      int byteCount, List<DeliveryId> deliveries, List<ObjectName> putChannels) {
    return new Operation.Transact(
        new Call(null, new byte[byteCount]), List.of(), deliveries, putChannels);
  }

  @Test
  void waitOfAnAltsPassesQueuedPutsAndBlocksNoPut() {
    queueOnePut();
    ObjectName other = ObjectName.of("other");
    assertThat(submitOperation(new Operation.AwaitNotice(CHANNEL))).hasSize(1);
    assertThat(submitOperation(new Operation.AwaitNotice(other))).hasSize(1);
    assertThat(submitOperation(new Operation.Put(other, new byte[1]))).hasSize(1);
  }

  @Test
  void transactionsThatPutLeaveRoomForAHandlersCalls() {
    submitWaiting(createTransaction(100_000, List.of(), List.of(CHANNEL)), 200);
    assertThat(submitOperation(createTransaction(1, List.of(), List.of()))).hasSize(1);
  }

  @Test
  void transactionsWithUnpredictedPutsLeaveRoomForTakesAndAcknowledgements() {
    submitWaiting(createTransaction(100_000, List.of(), List.of()), 200);
    assertThat(submitOperation(new Operation.AddDemand(CHANNEL, 1, 1))).hasSize(1);
    assertThat(submitOperation(new Operation.Ack(DELIVERY))).hasSize(1);
    assertThat(submitOperation(createTransaction(1, List.of(DELIVERY), List.of()))).hasSize(1);
  }

  @Test
  void pollAndTakeFollowTheQueuedPutsOfTheirClient() {
    queueOnePut();
    client.take(CHANNEL, handler);
    client.poll(CHANNEL, NO_TIMEOUT, handler);
    assertThat(leader.drainOperations()).containsExactly(BARRIER);
    List.of(1L, 2L, 3L).forEach(sequence -> leader.reply(sequence, DONE));
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(
            Operation.Put.class, Operation.AddDemand.class, Operation.Poll.class);
  }

  @Test
  void pollPassesPutsThatWaitForRoom() {
    queueOnePut();
    client.poll(CHANNEL, NO_TIMEOUT, handler);
    leader.drain();
    leader.reply(3, DONE);
    assertThat(leader.drainOperations()).containsExactly(new Operation.Poll(CHANNEL));
  }

  @Test
  void pollAndTransactionFollowThePutsOfAnotherThread() {
    queueOnePut();
    Runnable calls =
        () -> {
          client.poll(CHANNEL, NO_TIMEOUT, handler);
          client.submit(
              createTransaction(1, List.of(), List.of(CHANNEL)), null, NO_TIMEOUT, handler);
        };
    CompletableFuture.runAsync(calls, task -> new Thread(task).start()).join();
    assertThat(leader.drainOperations()).containsExactly(BARRIER);
  }

  @Test
  void putFollowsATakeThatWaitsInTheQueue() {
    queueOnePut();
    client.take(CHANNEL, handler);
    submitOperation(new Operation.Put(CHANNEL, new byte[1]));
    leader.reply(1, DONE);
    leader.reply(2, DONE);
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(
            Operation.Put.class, Operation.AddDemand.class, Operation.Put.class);
  }

  /** Starts a take whose demand waits for the answer to request 2. */
  private void takeDuringResetOfDemand() {
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.reply(1, DONE);
    leader.send(new ServerMessage.ChannelDrained(0, ScriptedCluster.SESSION_ID, CHANNEL, 2));
    assertThat(leader.drainOperations()).endsWith(new Operation.CancelDemand(CHANNEL));
    client.take(CHANNEL, handler);
  }

  @Test
  void pollFollowsATakeThatWaitsForTheResetOfDemand() {
    takeDuringResetOfDemand();
    client.poll(CHANNEL, NO_TIMEOUT, handler);
    assertThat(leader.drainOperations()).isEmpty();
    leader.reply(2, DONE);
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(Operation.AddDemand.class, Operation.Poll.class);
  }

  @Test
  void pollThatPassesBlockedPutsFollowsATakeThatWaitsForTheResetOfDemand() {
    queueOnePut();
    // The take and the poll wait for barrier 3 of this call, and then share barrier 5.
    submitOperation(new Operation.GetStatistics(CHANNEL));
    client.take(CHANNEL, handler);
    client.poll(CHANNEL, NO_TIMEOUT, handler);
    leader.reply(3, DONE);
    assertThat(leader.drainOperations()).hasSize(2).endsWith(BARRIER);
    leader.send(new ServerMessage.ChannelDrained(0, ScriptedCluster.SESSION_ID, CHANNEL, 1));
    leader.reply(5, DONE);
    assertThat(leader.drainOperations()).containsExactly(new Operation.CancelDemand(CHANNEL));
    leader.reply(6, DONE);
    leader.reply(8, DONE);
    assertThat(leader.drainOperations())
        .containsExactly(
            new Operation.AddDemand(CHANNEL, 1, 1), BARRIER, new Operation.Poll(CHANNEL));
  }

  @Test
  void transactionFollowsATakeThatWaitsForTheResetOfDemand() {
    takeDuringResetOfDemand();
    assertThat(submitOperation(createTransaction(1, List.of(), List.of(CHANNEL)))).isEmpty();
    leader.reply(2, DONE);
    assertThat(leader.drainOperations())
        .containsExactly(new Operation.AddDemand(CHANNEL, 1, 1), BARRIER);
    leader.reply(3, DONE);
    assertThat(getUnadmittedPuts(leader.drainOperations())).isEmpty();
  }

  @Test
  void transactionListsATakeUntilItsDemandIsAnswered() {
    client.take(CHANNEL, handler);
    leader.acceptAttach();
    leader.drain();
    assertThat(getListedChannels(submitDosync(List.of()))).containsExactly(CHANNEL);
    leader.reply(1, DONE);
    assertThat(getListedChannels(submitDosync(List.of()))).isEmpty();
  }

  @Test
  void transactionFollowsATakeThatWaitsBehindPutsButNoLaterTake() {
    queueOnePut();
    client.take(CHANNEL, handler);
    submitOperation(createTransaction(1, List.of(), List.of(CHANNEL)));
    List.of(1L, 2L, 3L).forEach(sequence -> leader.reply(sequence, DONE));
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(
            Operation.Put.class, Operation.AddDemand.class, Operation.CancelReservation.class);
    client.take(CHANNEL, handler);
    leader.reply(4, DONE);
    assertThat(leader.drainOperations()).hasExactlyElementsOfTypes(Operation.AddDemand.class);
    leader.reply(5, DONE);
    leader.reply(6, DONE);
    assertThat(getUnadmittedPuts(leader.drainOperations())).isEmpty();
  }

  @Test
  void transactionListsAConsumersFirstTakeButNoTakeThatWasNeverSent() {
    client.openWindow(CHANNEL, new RecordingWindowHandler()).setSize(1);
    leader.acceptAttach();
    client.take(ObjectName.of("other"), handler).cancel();
    leader.drain();
    assertThat(getListedChannels(submitDosync(List.of()))).containsExactly(CHANNEL);
    leader.reply(1, DONE);
    assertThat(getListedChannels(submitDosync(List.of()))).isEmpty();
  }

  @Test
  void putFollowsATakeThatWaitsForTheResetOfDemand() {
    takeDuringResetOfDemand();
    assertThat(submitOperation(new Operation.Put(CHANNEL, new byte[1]))).isEmpty();
    leader.reply(2, DONE);
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(Operation.AddDemand.class, Operation.Put.class);
  }

  @Test
  void channelsTakeTurnsForCredit() {
    queueOnePut();
    Operation otherPut = new Operation.Put(ObjectName.of("other"), new byte[1]);
    assertThat(submitOperation(otherPut)).hasSize(1);
    assertThat(submitOperation(otherPut)).isEmpty();
    assertThat(submitOperation(LARGE_PUT)).isEmpty();
    leader.reply(1, DONE);
    assertThat(leader.drainOperations()).map(Operation::getPayloadBytes).hasSize(1);
    leader.reply(2, DONE);
    assertThat(leader.drainOperations())
        .map(Operation::getPayloadBytes)
        .containsExactly(1, Limits.MAX_VALUE_BYTES);
  }

  @Test
  void delayedPollTimesOutAndDelayedTakeCanBeWithdrawn() {
    queueOnePut();
    client.take(CHANNEL, handler).cancel();
    client.poll(CHANNEL, TimeUnit.MILLISECONDS.toNanos(100), handler);
    cluster.advanceMillis(200);
    assertThat(handler.events).containsExactly("empty", RequestFailure.Kind.UNAVAILABLE);
    leader.reply(3, DONE);
    assertThat(leader.drainOperations()).containsExactly(BARRIER);
  }

  @Test
  void offerBehindPutsThatWaitForRoomFails() {
    queueOnePut();
    submitOperation(new Operation.Offer(CHANNEL, new byte[1]));
    leader.reply(3, DONE);
    assertThat(handler.events).containsExactly(new Result.WouldBlock());
  }

  @Test
  void deletionEndsQueuedPuts() {
    queueOnePut();
    submitOperation(new Operation.DeleteChannel(CHANNEL));
    leader.reply(3, DONE);
    Result notFound = new Result.Failed(FailureKind.NOT_FOUND, "absent");
    leader.reply(1, notFound);
    leader.reply(2, notFound);
    leader.reply(4, DONE);
    assertThat(leader.drainOperations()).containsExactly(new Operation.DeleteChannel(CHANNEL));
    assertThat(putHandler.events).hasSize(3).hasOnlyElementsOfType(Result.Failed.class);
  }

  @Test
  void putsCompleteInOrderAfterALeaderChange() {
    List<Long> completed = new ArrayList<>();
    for (long number : List.of(1L, 2L, 3L)) {
      client.submit(
          new Operation.Put(CHANNEL, new byte[1]),
          null,
          NO_TIMEOUT,
          ResultHandler.onCompletion(() -> completed.add(number)));
    }
    leader.acceptAttach();
    ScriptedCluster.Server successor = cluster.servers.get(1);
    successor.announceLeadership(2);
    successor.acceptAttach();
    List.of(2L, 3L, 1L).forEach(sequence -> successor.reply(sequence, DONE));
    assertThat(completed).containsExactly(1L, 2L, 3L);
  }

  @Test
  void transactionThatPutsFollowsTheEarlierPutsOfItsClient() {
    queueOnePut();
    assertThat(submitOperation(createTransaction(1, List.of(), List.of(CHANNEL)))).isEmpty();
    leader.reply(1, DONE);
    cluster.advanceMillis(50);
    assertThat(leader.drainOperations()).hasSize(2).endsWith(BARRIER);
    leader.reply(4, DONE);
    assertThat(leader.drainOperations()).hasExactlyElementsOfTypes(Operation.Transact.class);
  }

  @Test
  void requeuePassesPutsThatWaitForRoom() {
    queueOnePut();
    assertThat(submitOperation(createTransaction(1, List.of(DELIVERY), List.of(CHANNEL))))
        .containsExactly(BARRIER);
    leader.reply(3, DONE);
    assertThat(leader.drainOperations()).hasExactlyElementsOfTypes(Operation.Transact.class);
  }

  /** Submits a transaction with a delivery, whose run puts without acknowledging it. */
  private Cancellable submitRefusedTransaction(Operation transaction) {
    queueOnePut();
    Cancellable request = client.submit(transaction, null, NO_TIMEOUT, handler);
    leader.drain();
    leader.reply(3, DONE);
    assertThat(getUnadmittedPuts(leader.drainOperations()))
        .containsExactly(new UnadmittedPuts(CHANNEL, true));
    leader.reply(4, new Result.ChannelFull(CHANNEL));
    cluster.advanceMillis(50);
    assertThat(leader.drainOperations()).isEmpty();
    return request;
  }

  /** Returns what the client sends after the admission of the queued put. */
  private List<Operation> admitQueuedPut() {
    leader.reply(1, DONE);
    cluster.advanceMillis(50);
    assertThat(leader.drainOperations()).hasSize(2).endsWith(BARRIER);
    leader.reply(6, DONE);
    return leader.drainOperations();
  }

  @Test
  void transactionThatDoesNotAcknowledgeIsSentAgainAfterThePuts() {
    submitRefusedTransaction(createTransaction(1, List.of(DELIVERY), List.of(CHANNEL)));
    assertThat(getUnadmittedPuts(admitQueuedPut())).isEmpty();
  }

  @Test
  void cancelledTransactionIsNotSentAgain() {
    submitRefusedTransaction(createTransaction(1, List.of(DELIVERY), List.of(CHANNEL))).cancel();
    assertThat(admitQueuedPut()).isEmpty();
  }

  /** Sends one put on each of {@code channelCount} channels, and returns those. */
  private List<ObjectName> sendPuts(int channelCount) {
    List<ObjectName> channels =
        IntStream.range(0, channelCount).mapToObj(index -> ObjectName.of("c" + index)).toList();
    channels.forEach(
        name -> client.submit(new Operation.Put(name, new byte[1]), null, NO_TIMEOUT, putHandler));
    leader.acceptAttach();
    leader.drain();
    return channels;
  }

  private List<Operation> submitDosync(List<DeliveryId> deliveries) {
    handler.areKeysPredicted = true;
    return submitOperation(createTransaction(1, deliveries, List.of()));
  }

  private static List<ObjectName> getListedChannels(List<Operation> operations) {
    return getUnadmittedPuts(operations).stream().map(UnadmittedPuts::channel).toList();
  }

  private static List<UnadmittedPuts> getUnadmittedPuts(List<Operation> operations) {
    assertThat(operations).hasExactlyElementsOfTypes(Operation.Transact.class);
    return ((Operation.Transact) operations.get(0)).unadmittedPuts();
  }

  @Test
  void unpredictedPutIsSentAgainAfterTheAdmissionOfEarlierPuts() {
    List<ObjectName> channels = sendPuts(3);
    assertThat(getListedChannels(submitDosync(List.of()))).hasSameElementsAs(channels);
    leader.reply(4, new Result.ChannelFull(channels.get(0)));
    assertThat(leader.drainOperations())
        .containsExactly(ChannelQueue.createBarrier(channels.get(0)));
    leader.reply(2, DONE);
    leader.reply(5, DONE);
    assertThat(getListedChannels(leader.drainOperations())).containsExactly(channels.get(2));
    assertThat(handler.events).isEmpty();
  }

  @Test
  void unpredictedRequeueFollowsPutsThatAreUnderWay() {
    ObjectName channel = sendPuts(1).get(0);
    assertThat(getUnadmittedPuts(submitDosync(List.of(new DeliveryId(channel, 1, 1)))))
        .containsExactly(new UnadmittedPuts(channel, false));
    leader.reply(2, new Result.ChannelFull(channel));
    assertThat(leader.drainOperations()).containsExactly(ChannelQueue.createBarrier(channel));
    leader.reply(3, DONE);
    assertThat(getListedChannels(leader.drainOperations())).isEmpty();
  }

  @Test
  void dosyncThatAcknowledgesPassesPutsThatWaitForRoom() {
    queueOnePut();
    submitDosync(List.of(DELIVERY));
    leader.reply(3, new Result.ChannelFull(CHANNEL));
    assertThat(leader.drainOperations()).containsExactly(BARRIER);
    leader.reply(4, DONE);
    assertThat(getUnadmittedPuts(leader.drainOperations()))
        .containsExactly(new UnadmittedPuts(CHANNEL, true));
  }

  @Test
  void transactionsStopListingTheChannelOfAParkedPut() {
    List<ObjectName> channels = sendPuts(1);
    assertThat(getListedChannels(submitDosync(List.of()))).isEqualTo(channels);
    cluster.advanceMillis(TimeUnit.NANOSECONDS.toMillis(ChannelQueue.PARKED_PUT_DELAY_NANOS));
    assertThat(submitDosync(List.of())).startsWith(ChannelQueue.createBarrier(channels.get(0)));
    leader.reply(3, DONE);
    assertThat(getListedChannels(submitDosync(List.of()))).isEmpty();
  }

  @Test
  void transactionWaitsUntilItCanListAllChannelsWithPendingPuts() {
    List<ObjectName> channels = sendPuts(Limits.MAX_TRANSACTION_PUTS + 2);
    assertThat(submitDosync(List.of())).hasOnlyElementsOfType(Operation.CancelReservation.class);
    leader.reply(5, DONE);
    assertThat(leader.drainOperations()).isEmpty();
    leader.reply(6, DONE);
    assertThat(getListedChannels(leader.drainOperations()))
        .hasSize(Limits.MAX_TRANSACTION_PUTS)
        .doesNotContain(channels.get(4), channels.get(5));
  }

  @Test
  void sentTransactionThatWaitedForManyChannelsHasAnUnknownOutcome() {
    sendPuts(Limits.MAX_TRANSACTION_PUTS + 1);
    handler.areKeysPredicted = true;
    client.submit(
        createTransaction(1, List.of(), List.of()), null, TimeUnit.SECONDS.toNanos(1), handler);
    leader.drain();
    leader.reply(1, DONE);
    cluster.advanceMillis(2000);
    assertThat(handler.events).containsExactly(RequestFailure.Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void transactionFollowsAPutWhoseSuccessorWasCancelled() {
    queueOnePut();
    client.submit(LARGE_PUT, null, NO_TIMEOUT, putHandler).cancel();
    assertThat(getListedChannels(submitDosync(List.of()))).containsExactly(CHANNEL);
  }

  private List<Operation> closeFullChannel() {
    queueOnePut();
    client.submit(new Operation.CloseChannel(CHANNEL), null, TimeUnit.SECONDS.toNanos(10), handler);
    assertThat(leader.drainOperations()).containsExactly(BARRIER);
    leader.reply(3, DONE);
    return leader.drainOperations();
  }

  @Test
  void closeDoesNotWaitForRoom() {
    assertThat(closeFullChannel()).containsExactly(new Operation.StartClose(CHANNEL));
    leader.reply(4, DONE);
    assertThat(submitOperation(new Operation.Put(CHANNEL, new byte[1]))).containsExactly(BARRIER);
    leader.reply(5, new Result.Closed());
    assertThat(handler.events).containsExactly(DONE, new Result.Closed());
    leader.reply(1, DONE);
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(Operation.Put.class, Operation.FinishClose.class);
  }
}
