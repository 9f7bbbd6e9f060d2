package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Acknowledgements and puts inside transactions that another shard coordinates. */
class ChannelTransactionTest {
  private static final Result DONE = new Result.Done();

  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient coordinator = fixture.connect(0);
  private final TestClient producer = fixture.connect(1);
  private final TestClient worker = fixture.connect(1);
  private final TestClient otherWorker = fixture.connect(1);
  private final ObjectName key = fixture.createName("key", 0);
  private final ObjectName channel = fixture.createName("tasks", 1);

  @BeforeEach
  void createChannel() {
    producer.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
  }

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private DeliveryId takeTask() {
    producer.put(channel, "task");
    worker.demand(channel, 1);
    return worker.deliveries.get(0).id();
  }

  private long processTask(DeliveryId delivery) {
    return coordinator.transact(
        List.of(key),
        List.of(delivery),
        List.of(channel),
        run -> {
          run.acknowledge(0);
          return run.append(key, "a");
        });
  }

  private long putInTransaction(String value) {
    return coordinator.transact(
        List.of(key),
        List.of(),
        List.of(channel),
        run -> Boolean.toString(run.put(channel, value)));
  }

  private void holdGrants() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
  }

  @Test
  void deliveryTakesEffectOnceAmongConcurrentTransactions() {
    DeliveryId delivery = takeTask();
    processTask(delivery);
    long duplicate = processTask(delivery);
    fixture.settle();
    assertThat(coordinator.getFailure(duplicate)).isEqualTo(FailureKind.DELIVERY_REVOKED);
    assertThat(fixture.readValue(key)).isEqualTo("a");
    assertThat(fixture.shards.get(1).getStatistics().heldDeliveryCount()).isZero();
  }

  @Test
  void acknowledgingTransactionIsNotBlockedByFullChannel() {
    DeliveryId delivery = takeTask();
    producer.put(channel, "fills the buffer");
    long sequence = processTask(delivery);
    fixture.settle();
    assertThat(coordinator.getReturned(sequence)).isEqualTo("a");
  }

  @Test
  void releasedDeliveryIsNotRedeliveredWhenItsTakerExpires() {
    DeliveryId delivery = takeTask();
    holdGrants();
    processTask(delivery);
    otherWorker.demand(channel, 1);
    worker.connection.close();
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.checkReplicas();
    fixture.releaseMessages();
    assertThat(fixture.readValue(key)).isEqualTo("a");
    assertThat(otherWorker.deliveries).isEmpty();
  }

  @Test
  void deliveryOfExpiredTakerReturnsWhenItsTransactionIsCancelled() {
    DeliveryId delivery = takeTask();
    holdGrants();
    long sequence = processTask(delivery);
    otherWorker.demand(channel, 1);
    worker.sendMessage(new ClientMessage.CloseSession(1));
    producer.call(new Operation.CloseChannel(channel));
    coordinator.abandon(sequence);
    fixture.releaseMessages();
    assertThat(otherWorker.getDeliveredValues()).containsExactly("task");
    assertThat(otherWorker.findMessages(ServerMessage.ChannelDrained.class)).isEmpty();
    long late = processTask(delivery);
    fixture.settle();
    assertThat(coordinator.getFailure(late)).isEqualTo(FailureKind.DELIVERY_REVOKED);
  }

  @Test
  void nackWaitsForTheTransactionThatHoldsItsDelivery() {
    DeliveryId delivery = takeTask();
    holdGrants();
    processTask(delivery);
    fixture.settle();
    assertThat(worker.call(new Operation.Nack(delivery, true))).isNull();
    fixture.releaseMessages();
    assertThat(worker.getFailure(worker.lastSequence)).isEqualTo(FailureKind.DELIVERY_REVOKED);
  }

  @Test
  void closeWaitsForReservationAndCommittedPutArrives() {
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    long sequence = putInTransaction("a");
    fixture.settle();
    assertThat(producer.call(new Operation.CloseChannel(channel))).isNull();
    fixture.checkReplicas();
    fixture.releaseMessages();
    assertThat(producer.results.get(producer.lastSequence)).isEqualTo(DONE);
    assertThat(coordinator.getReturned(sequence)).isEqualTo("true");
    long afterClose = putInTransaction("b");
    worker.demand(channel, 2);
    assertThat(coordinator.getReturned(afterClose)).isEqualTo("false");
    assertThat(worker.getDeliveredValues()).containsExactly("a");
  }

  @Test
  void resultIsWithheldUntilThePutHasCommitted() {
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    long sequence = putInTransaction("a");
    fixture.settle();
    fixture.checkReplicas();
    fixture.failOver(0);
    coordinator.reconnect();
    coordinator.abandon(sequence);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(coordinator.results).isEmpty();
    fixture.releaseMessages();
    assertThat(coordinator.getReturned(sequence)).isEqualTo("true");
  }

  @Test
  void putOnFullChannelParksOutsideAllQueues() {
    producer.put(channel, "a");
    long parked =
        coordinator.transact(List.of(key), run -> run.put(channel, "b") + run.append(key, "p"));
    fixture.settle();
    long swap = coordinator.append("s", key);
    fixture.settle();
    assertThat(coordinator.getReturned(swap)).isEqualTo("s");
    worker.demand(channel, 1);
    assertThat(coordinator.getReturned(parked)).as("woken without a timer").isEqualTo("truesp");
  }

  @Test
  void parkedTransactionsRespectBufferSize() {
    List.of("a", "b", "c").forEach(this::putInTransaction);
    fixture.advanceTime(Duration.ofSeconds(1));
    for (int count = 1; count <= 3; count++) {
      assertThat(coordinator.results).hasSize(count);
      assertThat(fixture.shards.get(1).getStatistics().bufferedValueCount()).isEqualTo(1);
      worker.demand(channel, 1);
    }
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b", "c");
  }

  @Test
  void parkedPutsDoNotStarveTransaction() {
    IntStream.range(0, 3).forEach(index -> producer.put(channel, "plain"));
    putInTransaction("transactional");
    fixture.settle();
    for (int count = 0; count < 8; count++) {
      producer.put(channel, "plain");
      worker.demand(channel, 1);
    }
    assertThat(worker.getDeliveredValues()).contains("transactional");
  }

  @Test
  void putWaitsForEarlierTransactionOfAnotherCoordinator() {
    ObjectName events = fixture.createName("events", 1);
    ObjectName counter = fixture.createName("counter", 0);
    producer.call(
        new Operation.CreateChannel(events, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10)));
    ScriptedEvaluator.Body body = run -> "" + run.put(events, run.append(counter, "x"));
    fixture.holdMessages(
        envelope -> envelope.source() == 0 && envelope.hasCommand(LinkCommand.Decision.class));
    coordinator.transact(List.of(counter), List.of(), List.of(events), body);
    fixture.settle();
    long later =
        producer.transact(
            List.of(fixture.createName("account", 1), counter), List.of(), List.of(events), body);
    worker.demand(events, 2);
    fixture.checkReplicas();
    fixture.failOver(1);
    List.of(producer, worker).forEach(TestClient::reconnect);
    fixture.settle();
    assertThat(producer.results).doesNotContainKey(later);
    fixture.releaseMessages();
    assertThat(worker.getDeliveredValues()).containsExactly("x", "xx");
    assertThat(producer.getReturned(later)).isEqualTo("true");
  }

  @Test
  void putIsNotAppendedToRecreatedChannel() {
    holdGrants();
    putInTransaction("a");
    fixture.settle();
    producer.call(new Operation.DeleteChannel(channel));
    createChannel();
    fixture.releaseMessages();
    assertThat(producer.call(new Operation.Offer(channel, new byte[1]))).isEqualTo(DONE);
  }

  @Test
  void pollAndStatisticsSeeAnAcknowledgementThatHasReturned() {
    List.of("first", "second").forEach(value -> producer.put(channel, value, 0, "key"));
    worker.demand(channel, 1);
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    long sequence = processTask(worker.deliveries.get(0).id());
    fixture.settle();
    assertThat(coordinator.getReturned(sequence)).isEqualTo("a");
    long statistics = worker.send(new Operation.GetStatistics(channel));
    long poll = worker.send(new Operation.Poll(channel));
    fixture.settle();
    fixture.releaseMessages();
    assertThat(worker.results.get(poll)).isInstanceOf(Result.Taken.class);
    assertThat(((Result.Statistics) worker.results.get(statistics)).statistics().heldCount())
        .isZero();
  }

  /** Loses shard 0 after it has returned an acknowledgement that the channel has not applied. */
  private void loseCoordinatorOfAcknowledgement() {
    worker.demand(channel, 1);
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    processTask(worker.deliveries.get(0).id());
    fixture.settle();
    fixture.shards.get(0).isDown = true;
  }

  private void restoreCoordinator() {
    fixture.shards.get(0).isDown = false;
    fixture.releaseMessages();
  }

  @Test
  void pollIsRefusedOnlyIfALostAcknowledgementMayUnblockItsValue() {
    Operation poll = new Operation.Poll(channel);
    producer.put(channel, "first", 0, "key");
    loseCoordinatorOfAcknowledgement();
    List.of("other", "blocked").forEach(value -> producer.put(channel, value, 0, "other key"));
    assertThat(worker.call(poll)).isInstanceOf(Result.Taken.class);
    assertThat(worker.call(poll)).isEqualTo(new Result.WouldBlock());

    // The reservation of the transaction fills the buffer, so this put parks.
    producer.put(channel, "second", 0, "key");
    assertThat(worker.call(poll)).isEqualTo(new Result.ShardUnreachable(0));
    producer.put(channel, "no key");
    assertThat(worker.call(poll)).isInstanceOf(Result.Taken.class);
    assertThat(worker.call(poll)).isEqualTo(new Result.ShardUnreachable(0));

    restoreCoordinator();
    assertThat(worker.call(poll)).isInstanceOf(Result.Taken.class);
  }

  @Test
  void pollSeesAnAcknowledgementThatUnblocksAParkedPut() {
    producer.put(channel, "first", 0, "key");
    loseCoordinatorOfAcknowledgement();
    fixture.shards.get(0).isDown = false;
    producer.put(channel, "second", 0, "key");
    long poll = worker.send(new Operation.Poll(channel));
    fixture.releaseMessages();
    assertThat(worker.results.get(poll)).isInstanceOf(Result.Taken.class);
  }

  @Test
  void statisticsAreNotStaleWhileTheCoordinatorIsUnreachable() {
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    processTask(takeTask());
    fixture.settle();
    fixture.shards.get(0).isDown = true;
    long statistics = worker.send(new Operation.GetStatistics(channel));
    fixture.shards.get(0).isDown = false;
    fixture.releaseMessages();
    assertThat(((Result.Statistics) worker.results.get(statistics)).statistics().heldCount())
        .isZero();
  }

  @Test
  void closedChannelWithParkedPutDoesNotEndTheWaitForAnotherChannel() {
    ObjectName closed = fixture.createName("closed", 1);
    producer.call(
        new Operation.CreateChannel(closed, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    List.of(channel, closed, closed).forEach(name -> producer.put(name, "plain"));
    otherWorker.call(new Operation.CloseChannel(closed));
    long sequence =
        producer.transact(
            List.of(),
            List.of(),
            List.of(closed, channel),
            run -> {
              assertThat(fixture.evaluator.runCount).isLessThan(10);
              return run.put(closed, "a") + " " + run.put(channel, "b");
            });
    fixture.advanceTime(Duration.ofSeconds(5));
    worker.demand(channel, 2);
    assertThat(producer.getReturned(sequence)).isEqualTo("false true");
  }
}
