package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelBuffer.Kind;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A transaction puts only with room or a taker, and later puts do not starve it. Channels are on
 * shard 0.
 */
class TransactionTurnTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final List<TestClient> origins = List.of(fixture.connect(0), fixture.connect(1));
  private final ObjectName channel = fixture.createName("tasks", 0);

  private final List<DeliveryId> polledIds = new ArrayList<>();

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private static void createFullChannel(TestClient client, ObjectName name, int size) {

    client.call(new Operation.CreateChannel(name, new ChannelBuffer(Kind.FIXED, size)));
    for (int count = 0; count < size; count++) {
      client.put(name, "buffered");
    }
  }

  private long startTransaction(int origin, List<DeliveryId> deliveries, ObjectName... channels) {
    long sequence =
        origins
            .get(origin)
            .transact(
                List.of(),
                deliveries,
                List.of(channels),
                run -> {
                  List.of(channels).forEach(name -> run.put(name, "transaction"));
                  return "committed";
                });
    fixture.advanceTime(Duration.ofSeconds(3));
    return sequence;
  }

  private long startTransactionBeforePuts(int origin) {
    long sequence = startTransaction(origin, List.of(), channel);
    List.of("later", "last").forEach(value -> producer.put(channel, value));
    fixture.settle();
    fixture.checkReplicas();
    return sequence;
  }

  private String pollValue() {
    Result.Taken taken = (Result.Taken) worker.call(new Operation.Poll(channel));
    polledIds.add(taken.delivery().id());
    return new String(taken.delivery().value(), StandardCharsets.UTF_8);
  }

  /** A shard with a held value logs its clock every 10 s, which could fall in the final check. */
  private void acknowledgeDeliveries() {
    polledIds.forEach(id -> worker.call(new Operation.Ack(id)));
    for (TestClient taker : List.of(producer, worker)) {
      taker.deliveries.forEach(delivery -> taker.call(new Operation.Ack(delivery.id())));
    }
  }

  private long countBufferedValues(int shard) {
    return fixture.shards.get(shard).getStatistics().bufferedValueCount();
  }

  @ParameterizedTest
  @CsvSource({"0,1", "0,3", "1,1", "1,3"})
  void takeMakesRoomForTheTransactionBeforeLaterPuts(int origin, int size) {
    createFullChannel(producer, channel, size);
    long transaction = startTransactionBeforePuts(origin);
    assertThat(origins.get(origin).results).doesNotContainKey(transaction);
    worker.demand(channel, 1);
    assertThat(origins.get(origin).getReturned(transaction)).isEqualTo("committed");
    assertThat(countBufferedValues(0)).isEqualTo(size);
    worker.demand(channel, size + 2);
    assertThat(worker.getDeliveredValues()).endsWith("transaction", "later", "last");
  }

  @Test
  void transactionOnTwoFullChannelsKeepsItsTurnOnTheFirst() {
    ObjectName other = fixture.createName("other", 1);
    TestClient otherClient = fixture.connect(1);
    createFullChannel(producer, channel, 1);
    createFullChannel(otherClient, other, 1);
    long transaction = startTransaction(1, List.of(), channel, other);
    for (int round = 0; round < 2; round++) {
      producer.put(channel, "later");
      otherClient.put(other, "later");
    }
    worker.demand(channel, 1);
    fixture.advanceTime(Duration.ofSeconds(3));
    worker.demand(channel, 1);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "later");
    otherClient.put(other, "last");
    // It follows the two puts that parked there while it waited for the first channel.
    for (int count = 0; count < 3; count++) {
      otherClient.demand(other, 1);
    }
    assertThat(origins.get(1).getReturned(transaction)).isEqualTo("committed");
    assertThat(List.of(countBufferedValues(0), countBufferedValues(1))).containsOnly(1L);
  }

  @Test
  void turnOnOneChannelDoesNotOvertakeThePutsOfAnother() {
    ObjectName other = fixture.createName("other", 0);
    createFullChannel(producer, other, 1);
    createFullChannel(producer, channel, 1);
    List.of(other, channel).forEach(name -> producer.put(name, "earlier"));
    startTransaction(0, List.of(), other, channel);
    List.of("later", "last").forEach(value -> producer.put(other, value));
    for (int count = 0; count < 3; count++) {
      producer.demand(other, 1);
    }
    worker.demand(channel, 3);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "earlier", "transaction");
  }

  @Test
  void turnOnTheFirstChannelIsKeptFromLaterTransactionsUnlessATakerStarves() {
    ObjectName other = fixture.createName("other", 0);
    createFullChannel(producer, channel, 1);
    createFullChannel(producer, other, 1);
    long transaction = startTransaction(1, List.of(), channel, other);
    long waiting = startTransaction(0, List.of(), channel);
    worker.demand(channel, 1);
    long later = startTransaction(0, List.of(), channel);
    assertThat(origins.get(0).results).doesNotContainKeys(waiting, later);
    worker.demand(channel, 1);
    assertThat(origins.get(0).getReturned(waiting)).isEqualTo("committed");
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(new Result.WouldBlock());
    assertThat(pollValue()).isEqualTo("transaction");
    producer.demand(other, 1);
    assertThat(origins.get(1).getReturned(transaction)).isEqualTo("committed");
  }

  /**
   * Leaves the channel empty, with its room kept for a transaction that waits for {@code other}.
   */
  private long startIdleTurn(ObjectName other, Runnable laterWrite) {
    createFullChannel(producer, channel, 1);
    createFullChannel(producer, other, 1);
    long transaction = startTransaction(1, List.of(), channel, other);
    laterWrite.run();
    assertThat(pollValue()).isEqualTo("buffered");
    return transaction;
  }

  private void findChannelEmpty() {
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(new Result.WouldBlock());
  }

  @Test
  void idleTurnYieldsItsRoomToOneAltsPutIfAPollingTakerStarves() {
    ObjectName other = fixture.createName("other", 0);
    List<Long> reservations = new ArrayList<>();
    Runnable reserve = () -> reservations.add(producer.send(new Operation.Reserve(channel, true)));
    long transaction = startIdleTurn(other, reserve);
    reserve.run();
    assertThat(producer.results).doesNotContainKey(reservations.get(0));
    findChannelEmpty();
    assertThat(producer.results).containsEntry(reservations.get(0), new Result.Done());
    findChannelEmpty();
    producer.call(
        new Operation.PutReserved(
            channel, reservations.get(0), "alts".getBytes(StandardCharsets.UTF_8)));
    assertThat(pollValue()).isEqualTo("alts");
    assertThat(producer.results).doesNotContainKey(reservations.get(1));
    producer.demand(other, 1);
    assertThat(origins.get(1).getReturned(transaction)).isEqualTo("committed");
  }

  @Test
  void idleTurnKeepsItsRoomIfAPollGetsAParkedValue() {
    ObjectName other = fixture.createName("other", 0);
    long transaction = startIdleTurn(other, () -> producer.put(channel, "later"));
    producer.send(new Operation.Reserve(channel, true));
    assertThat(pollValue()).isEqualTo("later");
    producer.demand(other, 1);
    assertThat(origins.get(1).getReturned(transaction)).isEqualTo("committed");
  }

  @Test
  void idleTurnYieldsItsRoomToALaterTransactionIfAPollFindsNothing() {
    ObjectName other = fixture.createName("other", 0);
    startIdleTurn(other, () -> startTransaction(0, List.of(), channel));
    findChannelEmpty();

    assertThat(pollValue()).isEqualTo("transaction");
    producer.demand(other, 1);
  }

  @Test
  void transactionsWithTurnsInOppositeOrderDoNotDeadlock() {
    ObjectName other = fixture.createName("other", 0);
    createFullChannel(producer, channel, 1);
    createFullChannel(producer, other, 1);
    long older = startTransaction(1, List.of(), channel, other);
    startTransaction(0, List.of(), other, channel);
    producer.demand(other, 1);
    worker.demand(channel, 1);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(origins.get(1).getReturned(older)).isEqualTo("committed");
    producer.demand(other, 2);
    worker.demand(channel, 2);
    assertThat(worker.getDeliveredValues())
        .containsExactly("buffered", "transaction", "transaction");
    acknowledgeDeliveries();
  }

  @Test
  void abandonedTransactionEndsItsTurnAtOnce() {
    createFullChannel(producer, channel, 1);
    origins.get(1).abandon(startTransactionBeforePuts(1));
    fixture.settle();
    worker.demand(channel, 1);
    assertThat(producer.unanswered).as("the last put").hasSize(1);
    worker.demand(channel, 1);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "later");
  }

  @Test
  void transactionOfALostShardKeepsItsRoomOnlyBriefly() {
    createFullChannel(producer, channel, 1);
    startTransactionBeforePuts(1);
    fixture.holdMessages(envelope -> true);
    assertThat(pollValue()).isEqualTo("buffered");
    assertThat(countBufferedValues(0)).isZero();
    fixture.advanceTime(Duration.ofSeconds(3));
    assertThat(countBufferedValues(0)).isOne();
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(1));
    worker.demand(channel, 3);
    assertThat(worker.getDeliveredValues()).containsExactly("later", "last", "transaction");
    acknowledgeDeliveries();
  }

  @Test
  void newLeaderKeepsNoRoomForATransactionThatHasEnded() {
    createFullChannel(producer, channel, 1);
    long transaction = startTransactionBeforePuts(1);
    fixture.failOver(0);
    origins.get(1).abandon(transaction);
    worker.reconnect();
    producer.reconnect();
    worker.demand(channel, 1);
    assertThat(producer.unanswered).as("the last put").hasSize(1);
    worker.demand(channel, 1);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "later");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deliveryThatIsNotAcknowledgedGivesNoRoom(int origin) {
    createFullChannel(producer, channel, 1);
    worker.demand(channel, 1);
    producer.put(channel, "second");
    long transaction = startTransaction(origin, List.of(worker.deliveries.get(0).id()), channel);
    assertThat(countBufferedValues(0)).isOne();
    worker.demand(channel, 1);
    assertThat(origins.get(origin).getReturned(transaction)).isEqualTo("committed");
  }
}
