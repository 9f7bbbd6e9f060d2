package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChannelTest {
  private static final Result DONE = new Result.Done();
  private static final Result CLOSED = new Result.Closed();
  private static final Result WOULD_BLOCK = new Result.WouldBlock();

  private final ShardFixture fixture = new ShardFixture(1);
  private final TestShard shard = fixture.shards.get(0);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final TestClient otherWorker = fixture.connect(0);
  private final ObjectName channel = ObjectName.of("tasks");

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void createChannel(ChannelBuffer.Kind kind, int size, String... values) {
    producer.send(new Operation.CreateChannel(channel, new ChannelBuffer(kind, size)));
    putValues(values);
  }

  private void putValues(String... values) {
    for (String value : values) {
      producer.put(channel, value);
    }
    fixture.settle();
    fixture.checkReplicas();
  }

  @Test
  void fullBufferParksPutsInOrder() {
    createChannel(ChannelBuffer.Kind.FIXED, 2, "a", "b", "c", "d", "e");
    assertThat(producer.unanswered).containsOnlyKeys(4L, 5L, 6L);
    assertThat(producer.call(new Operation.Offer(channel, new byte[1]))).isEqualTo(WOULD_BLOCK);
    producer.abandon(5);
    worker.demand(channel, 1);
    assertThat(producer.unanswered).containsOnlyKeys(6L);
    worker.demand(channel, 9);
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b", "c", "e");
  }

  @Test
  void unbufferedPutCompletesOnlyWhenMatched() {
    createChannel(ChannelBuffer.Kind.UNBUFFERED, 0, "a", "b");
    assertThat(producer.unanswered).hasSize(2);
    assertThat(((Result.Taken) worker.call(new Operation.Poll(channel))).delivery().value())
        .asString()
        .isEqualTo("a");
    assertThat(producer.unanswered).hasSize(1);
    worker.demand(channel, 2);
    assertThat(producer.call(new Operation.Offer(channel, "c".getBytes(UTF_8)))).isEqualTo(DONE);
    assertThat(producer.call(new Operation.Offer(channel, "d".getBytes(UTF_8))))
        .isEqualTo(WOULD_BLOCK);
    assertThat(worker.getDeliveredValues()).containsExactly("b", "c");
  }

  @Test
  void takersAreServedInTurnsOfAtMost32Values() {
    createChannel(ChannelBuffer.Kind.FIXED, 8);
    worker.demand(channel, 34);
    otherWorker.demand(channel, 1);
    putValues(("a".repeat(32) + "bcde").split(""));
    assertThat(worker.getDeliveredValues()).containsExactly(("a".repeat(32) + "cd").split(""));
    assertThat(otherWorker.getDeliveredValues()).containsExactly("b");
  }

  private void setWindow(TestClient client, int windowId, int size) {
    assertThat(client.call(new Operation.SetWindow(channel, 1, windowId, size))).isEqualTo(DONE);
    fixture.checkReplicas();
  }

  @Test
  void windowReplacesEachDeliveryThatEnds() {
    createChannel(ChannelBuffer.Kind.FIXED, 8, "a", "b", "c", "d", "e");
    setWindow(worker, 1, 2);
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b");
    worker.call(new Operation.Ack(worker.deliveries.get(0).id()));
    worker.call(new Operation.Nack(worker.deliveries.get(1).id(), true));
    worker.call(new Operation.DelayedNack(worker.deliveries.get(2).id(), 60_000));
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b", "c", "b", "d");
    setWindow(worker, 1, 1);
    worker.call(new Operation.Ack(worker.deliveries.get(3).id()));
    assertThat(worker.deliveries).hasSize(5);
    worker.call(new Operation.Ack(worker.deliveries.get(4).id()));
    assertThat(worker.getDeliveredValues()).endsWith("d", "e");
    producer.call(new Operation.DeleteChannel(channel));
  }

  @Test
  void windowIgnoresTheDeliveriesAndTheCancellationOfTakes() {
    createChannel(ChannelBuffer.Kind.FIXED, 8, "a");
    worker.demand(channel, 1);
    setWindow(worker, 1, 1);
    worker.call(new Operation.CancelDemand(channel));
    putValues("b", "c");
    worker.call(new Operation.Ack(worker.deliveries.get(0).id()));
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b");
  }

  @Test
  void unseenValueKeepsItsPositionAndDeliveryCount() {
    createChannel(ChannelBuffer.Kind.FIXED, 8, "a", "b");
    setWindow(worker, 1, 1);
    setWindow(worker, 1, 0);
    worker.call(new Operation.ReturnUnseen(worker.deliveries.get(0).id()));
    setWindow(otherWorker, 1, 2);
    assertThat(otherWorker.getDeliveredValues()).containsExactly("a", "b");
    assertThat(otherWorker.deliveries).allMatch(delivery -> delivery.deliveryCount() == 1);
  }

  @Test
  void windowGetsItsSizeInCopiesOfAPromisedValue() {
    createChannel(ChannelBuffer.Kind.PROMISE, 1, "a");
    worker.call(new Operation.SetWindow(channel, 1, 1, 2));
    assertThat(worker.getDeliveredValues()).containsExactly("a", "a");
  }

  @Test
  void droppingBufferDropsNewest() {
    createChannel(ChannelBuffer.Kind.DROPPING, 2, "a", "b", "c");
    worker.demand(channel, 3);
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b");
    assertThat(producer.unanswered).isEmpty();
  }

  @Test
  void slidingBufferDropsOldestButNoReturnedValue() {
    createChannel(ChannelBuffer.Kind.SLIDING, 2, "a");
    worker.demand(channel, 1);
    worker.call(new Operation.Nack(worker.deliveries.get(0).id(), true));
    putValues("b", "c", "d");
    otherWorker.demand(channel, 9);
    assertThat(otherWorker.getDeliveredValues()).containsExactly("a", "c", "d");
  }

  @Test
  void reducedDemandLeavesTheRestForOffers() {
    createChannel(ChannelBuffer.Kind.UNBUFFERED, 0);
    worker.demand(channel, 3);
    Operation offer = new Operation.Offer(channel, new byte[] {1});
    assertThat(worker.call(new Operation.ReduceDemand(channel, -1, 0)))
        .isEqualTo(new Result.DemandReduced(0));
    assertThat(worker.call(new Operation.ReduceDemand(channel, 1, 0)))
        .isEqualTo(new Result.DemandReduced(1));
    assertThat(producer.call(offer)).isEqualTo(DONE);
    assertThat(worker.call(new Operation.ReduceDemand(channel, 2, 0)))
        .isEqualTo(new Result.DemandReduced(1));
    assertThat(producer.call(offer)).isEqualTo(new Result.WouldBlock());
  }

  @Test
  void promiseGivesFirstValueToEveryTake() {
    createChannel(ChannelBuffer.Kind.PROMISE, 1, "a", "b");
    producer.call(new Operation.CloseChannel(channel));
    assertThat(worker.call(new Operation.AddDemand(channel, worker.takerEpoch, 2)))
        .isEqualTo(new Result.ChannelOpened(new ChannelBuffer(ChannelBuffer.Kind.PROMISE, 1)));
    assertThat(worker.getDeliveredValues()).containsExactly("a", "a");
    assertThat(worker.call(new Operation.Ack(worker.deliveries.get(0).id()))).isEqualTo(DONE);
    assertThat(shard.getStatistics().heldDeliveryCount()).isZero();
  }

  @Test
  void deliveryLostAtFailoverIsSentAgain() {
    createChannel(ChannelBuffer.Kind.FIXED, 8, "a");
    worker.demand(channel, 3);
    producer.put(channel, "b");
    producer.put(channel, "c");
    shard.replicate();
    fixture.failOver(0);
    worker.reconnect();
    fixture.settle();
    assertThat(worker.findMessages(ServerMessage.Delivered.class)).hasSize(3);
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b", "c");
  }

  @Test
  void liveTakerKeepsItsValueIndefinitely() {
    createChannel(ChannelBuffer.Kind.FIXED, 8, "a");
    worker.demand(channel, 1);
    otherWorker.demand(channel, 1);
    fixture.advanceTime(Duration.ofMinutes(10));
    assertThat(otherWorker.deliveries).isEmpty();
    assertThat(worker.call(new Operation.Ack(worker.deliveries.get(0).id()))).isEqualTo(DONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {2100, 3000, 4900})
  void frozenTakerExpiresThoughEveryLeaderLastsLessThanTheTimeout(int termMillis) {
    createChannel(ChannelBuffer.Kind.FIXED, 1, "a");
    worker.demand(channel, 1);
    otherWorker.demand(channel, 1);
    worker.connection.freeze();
    for (int elapsedMillis = 50; elapsedMillis <= 8000; elapsedMillis += 50) {
      fixture.advanceTime(Duration.ofMillis(50));
      if (elapsedMillis % termMillis == 0) {
        fixture.failOver(0);
        otherWorker.attach();
      }
      if (elapsedMillis == 7000) {
        assertThat(otherWorker.deliveries).isEmpty();
      }
    }
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(otherWorker.getDeliveredValues()).containsExactly("a");
    worker.attach();
    producer.attach();
  }

  @Test
  void takerThatIsHeardInEveryOtherTermKeepsItsValue() {
    createChannel(ChannelBuffer.Kind.FIXED, 1, "a");
    worker.demand(channel, 1);
    for (int round = 0; round < 10; round++) {
      worker.connection.freeze();
      fixture.advanceTime(Duration.ofMillis(2500));
      fixture.failOver(0);
      fixture.advanceTime(Duration.ofMillis(4400));
      // The term ends before its next tick.
      worker.attach();
      fixture.settle();
      fixture.failOver(0);
    }
    worker.attach();
    assertThat(shard.getStatistics().heldDeliveryCount()).isOne();
  }

  @Test
  void takerThatMissesThreeShortTermsInARowKeepsItsValue() {
    createChannel(ChannelBuffer.Kind.FIXED, 1, "a");
    worker.demand(channel, 1);
    for (int term = 0; term < 20; term++) {
      fixture.failOver(0);
      fixture.advanceTime(Duration.ofSeconds(2));
      if (term % 3 == 2) {
        worker.attach();
        fixture.settle();
      }
    }
    worker.attach();
    assertThat(shard.getStatistics().heldDeliveryCount()).isOne();
  }

  @Test
  void pauseOfTheServerExpiresNoTaker() {
    createChannel(ChannelBuffer.Kind.FIXED, 8, "a");
    worker.demand(channel, 1);
    worker.connection.freeze();
    fixture.nowNanos += Duration.ofSeconds(20).toNanos();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(worker.call(new Operation.Ack(worker.deliveries.get(0).id()))).isEqualTo(DONE);
  }

  @Test
  void frozenTakerLosesItsValuesAndDemandInOneSmallCommand() {
    String[] values =
        IntStream.range(0, 5000).mapToObj(index -> "v" + index).toArray(String[]::new);
    createChannel(ChannelBuffer.Kind.FIXED, 8192, values);
    worker.demand(channel, 6000);
    long oldEpoch = worker.takerEpoch;
    long startBytes = shard.logBytes;
    worker.connection.freeze();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(shard.logBytes).isEqualTo(startBytes);
    fixture.advanceTime(Duration.ofSeconds(3));
    assertThat(worker.takerEpoch).isEqualTo(oldEpoch);
    assertThat(shard.logBytes - startBytes).as("six SetSilence commands").isEqualTo(6 * 4);
    startBytes = shard.logBytes;
    fixture.advanceTime(Duration.ofMillis(50));
    assertThat(shard.logBytes - startBytes).isEqualTo(2);
    assertThat(worker.takerEpoch).isEqualTo(oldEpoch + 1);
    worker.call(new Operation.AddDemand(channel, oldEpoch, 1));
    worker.call(new Operation.Ack(worker.deliveries.get(0).id()));
    assertThat(worker.getFailure(worker.lastSequence)).isEqualTo(FailureKind.DELIVERY_REVOKED);
    putValues("later");
    otherWorker.demand(channel, 5000);
    assertThat(otherWorker.getDeliveredValues()).isEqualTo(List.of(values));
    assertThat(otherWorker.deliveries.get(0).deliveryCount()).isEqualTo(2);
  }

  @Test
  void closedConnectionAndClosedSessionReturnValuesPromptly() {
    createChannel(ChannelBuffer.Kind.FIXED, 8, "a");
    worker.demand(channel, 1);
    otherWorker.demand(channel, 1);
    producer.demand(channel, 1);
    worker.connection.close();
    fixture.advanceTime(Duration.ofMillis(550));
    assertThat(otherWorker.getDeliveredValues()).containsExactly("a");
    otherWorker.sendMessage(new ClientMessage.CloseSession(0));
    fixture.settle();
    assertThat(producer.getDeliveredValues()).containsExactly("a");
  }

  @Test
  void returnedValuesKeepTheirPositionsAndCountAsRedelivered() {
    createChannel(ChannelBuffer.Kind.FIXED, 8, "a", "b", "c");
    worker.demand(channel, 2);
    worker.call(new Operation.Nack(worker.deliveries.get(1).id(), false));
    worker.call(new Operation.Nack(worker.deliveries.get(0).id(), true));
    otherWorker.demand(channel, 3);
    assertThat(otherWorker.getDeliveredValues()).containsExactly("a", "b", "c");
    assertThat(otherWorker.deliveries)
        .extracting(DeliveredValue::deliveryCount)
        .containsExactly(2, 2, 1);
  }

  @Test
  void overtakenUnseenValueReturnsToItsPositionAsARedelivery() {
    createChannel(ChannelBuffer.Kind.FIXED, 8, "a", "b", "c");
    worker.demand(channel, 2);
    worker.call(new Operation.Nack(worker.deliveries.get(1).id(), true));
    worker.call(new Operation.Nack(worker.deliveries.get(0).id(), false));
    otherWorker.demand(channel, 3);
    assertThat(otherWorker.getDeliveredValues()).containsExactly("a", "b", "c");
    assertThat(otherWorker.deliveries)
        .extracting(DeliveredValue::deliveryCount)
        .containsExactly(2, 2, 1);
  }

  @Test
  void closedChannelDrainsOnlyAfterOtherHoldersFinish() {
    createChannel(ChannelBuffer.Kind.FIXED, 1, "a", "parked");
    assertThat(producer.call(new Operation.CloseChannel(channel))).isEqualTo(DONE);
    assertThat(producer.call(new Operation.Put(channel, new byte[1]))).isEqualTo(CLOSED);
    worker.demand(channel, 1);
    otherWorker.demand(channel, 2);
    assertThat(otherWorker.getDeliveredValues()).containsExactly("parked");
    assertThat(otherWorker.findMessages(ServerMessage.ChannelDrained.class)).isEmpty();
    assertThat(producer.call(new Operation.Poll(channel))).isEqualTo(WOULD_BLOCK);
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(CLOSED);
    worker.call(new Operation.Ack(worker.deliveries.get(0).id()));
    assertThat(otherWorker.findMessages(ServerMessage.ChannelDrained.class)).hasSize(1);
    otherWorker.reconnect();
    fixture.settle();
    assertThat(otherWorker.findMessages(ServerMessage.ChannelDrained.class)).hasSize(2);
  }

  @Test
  void holdersThatBothAwaitSeeTheChannelClosed() {
    createChannel(ChannelBuffer.Kind.FIXED, 2, "a", "b");
    producer.call(new Operation.CloseChannel(channel));
    worker.demand(channel, 1);
    otherWorker.demand(channel, 1);
    assertThat(worker.call(new Operation.AwaitNotice(channel))).isNull();
    assertThat(otherWorker.call(new Operation.AwaitNotice(channel))).isEqualTo(CLOSED);
    assertThat(worker.results.get(worker.lastSequence)).isEqualTo(CLOSED);
  }

  @Test
  void reservationEndsWithItsClient() {
    createChannel(ChannelBuffer.Kind.FIXED, 1);
    assertThat(worker.call(new Operation.Reserve(channel, false))).isEqualTo(DONE);
    putValues("a");
    assertThat(producer.unanswered).hasSize(1);
    worker.connection.close();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(producer.unanswered).isEmpty();
  }

  @Test
  void deletionEndsParkedPutsDeliveriesAndDemand() {
    createChannel(ChannelBuffer.Kind.FIXED, 1, "a");
    worker.demand(channel, 2);
    otherWorker.send(new Operation.DeleteChannel(channel));
    fixture.checkReplicas();
    fixture.failOver(0);
    List.of(worker, otherWorker, producer).forEach(TestClient::reconnect);
    createChannel(ChannelBuffer.Kind.UNBUFFERED, 0, "parked");
    assertThat(worker.findMessages(ServerMessage.ChannelDrained.class)).hasSize(1);
    assertThat(worker.call(new Operation.Ack(worker.deliveries.get(0).id())))
        .isInstanceOf(Result.Failed.class);
    otherWorker.call(new Operation.DeleteChannel(channel));
    assertThat(producer.getFailure(producer.lastSequence)).isEqualTo(FailureKind.NOT_FOUND);
  }

  @Test
  void reductionLeavesTheRetainedDemand() {
    createChannel(ChannelBuffer.Kind.FIXED, 4, "a");
    worker.demand(channel, 4);
    assertThat(worker.call(new Operation.ReduceDemand(channel, 2, 2)))
        .isEqualTo(new Result.DemandReduced(1));
    assertThat(worker.call(new Operation.ReduceDemand(channel, 2, 3)))
        .isEqualTo(new Result.DemandReduced(0));
    List.of("b", "c", "d").forEach(value -> producer.put(channel, value));
    fixture.settle();
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b", "c");
  }
}
