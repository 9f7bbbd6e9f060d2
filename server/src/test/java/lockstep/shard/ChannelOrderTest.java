package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that arrive between the two steps of a poll that timed out, or of an alts! put. */
class ChannelOrderTest {
  /** Marks a rule that replicas must apply as release 0.4 does, until the cluster is finalized. */
  private static final String VERSION_4 = "version-4";

  private static final Result WOULD_BLOCK = new Result.WouldBlock();

  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = ObjectName.of("tasks");

  @BeforeEach
  void raiseVersion(TestInfo test) {
    if (!test.getTags().contains(VERSION_4)) {
      fixture.clusterVersion = FormatVersion.VERSION_5;
      fixture.advanceTime(Duration.ofSeconds(1));
    }
  }

  @AfterEach
  void checkReplicas() {
    fixture.checkReplicas();
  }

  private void createChannel(ChannelBuffer.Kind kind, int size) {
    producer.call(new Operation.CreateChannel(channel, new ChannelBuffer(kind, size)));
  }

  private void putValue(String value) {
    producer.call(new Operation.Put(channel, value.getBytes(UTF_8)));
  }

  private long parkAltsPut() {
    producer.call(new Operation.Reserve(channel, true));
    return producer.lastSequence;
  }

  @Test
  void valueOfAPollThatTimedOutFollowsLaterOnesAsARedelivery() {
    createChannel(ChannelBuffer.Kind.FIXED, 2);
    putValue("first");
    putValue("second");
    Result.Taken late = (Result.Taken) producer.call(new Operation.Poll(channel));
    worker.demand(channel, 1);
    producer.call(new Operation.Nack(late.delivery().id(), /* isFailure= */ false));
    assertThat(worker.getDeliveredValues()).containsExactly("second");
    Result.Taken redelivered = (Result.Taken) worker.call(new Operation.Poll(channel));
    assertThat(redelivered.delivery().value()).asString(UTF_8).isEqualTo("first");
    assertThat(redelivered.delivery().deliveryCount()).isEqualTo(2);
  }

  private long putReservedValue(long reservation, String value) {
    long sequence =
        producer.send(new Operation.PutReserved(channel, reservation, value.getBytes(UTF_8)));
    fixture.settle();
    return sequence;
  }

  /** Lets a put clause wait on a full buffer of {@code size}, and returns its reservation. */
  private long parkAltsPutOnFullChannel(int size) {
    createChannel(ChannelBuffer.Kind.FIXED, size);
    for (int index = 0; index < size; index++) {
      putValue("old");
    }
    return parkAltsPut();
  }

  private List<String> listNewValues() {
    return worker.getDeliveredValues().stream().filter(value -> !value.equals("old")).toList();
  }

  @Test
  @Tag(VERSION_4)
  void waitingAltsPutKeepsOnlyItsRoomAtVersion4() {
    long reservation = parkAltsPutOnFullChannel(1);
    worker.call(new Operation.Poll(channel));
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(WOULD_BLOCK);
    assertThat(worker.call(new Operation.Offer(channel, new byte[1]))).isEqualTo(WOULD_BLOCK);
    putReservedValue(reservation, "alts");
    worker.demand(channel, 1);
    assertThat(worker.getDeliveredValues()).containsExactly("alts");
  }

  @Test
  @Tag(VERSION_4)
  void laterPutThatAlsoGetsRoomPrecedesAWaitingAltsPutAtVersion4() {
    long reservation = parkAltsPutOnFullChannel(2);
    putValue("later");
    worker.demand(channel, 4);
    putReservedValue(reservation, "alts");
    assertThat(worker.getDeliveredValues()).containsExactly("old", "old", "later", "alts");
  }

  @Test
  void pollAfterATakeFindsAWaitingAltsPut() {
    long reservation = parkAltsPutOnFullChannel(1);
    worker.call(new Operation.Poll(channel));
    long poll = worker.send(new Operation.OrderedPoll(channel, true));
    long secondPoll = worker.send(new Operation.OrderedPoll(channel, true));
    assertThat(worker.call(new Operation.Offer(channel, new byte[1]))).isEqualTo(WOULD_BLOCK);
    putReservedValue(reservation, "alts");
    assertThat(worker.results.get(poll))
        .isInstanceOfSatisfying(
            Result.Taken.class,
            taken -> assertThat(taken.delivery().value()).asString(UTF_8).isEqualTo("alts"));
    assertThat(worker.results.get(secondPoll)).isEqualTo(WOULD_BLOCK);
  }

  @Test
  void laterPutFollowsAWaitingAltsPut() {
    long reservation = parkAltsPutOnFullChannel(2);
    putValue("later");
    worker.demand(channel, 4);
    putReservedValue(reservation, "alts");
    assertThat(worker.getDeliveredValues()).containsExactly("old", "old", "alts", "later");
  }

  @Test
  void everyKindOfLaterWriteFollowsAWaitingAltsPut() {
    long reservation = parkAltsPutOnFullChannel(2);
    worker.demand(channel, 10);
    long offer = worker.send(new Operation.Offer(channel, "offer".getBytes(UTF_8)));
    long probe = worker.send(new Operation.Reserve(channel, false));
    worker.transact(
        List.of(), List.of(), List.of(channel), run -> run.put(channel, "transaction") + "");
    fixture.settle();
    assertThat(listNewValues()).isEmpty();
    putReservedValue(reservation, "alts");
    assertThat(List.of(offer, probe)).map(worker.results::get).containsOnly(new Result.Done());
    worker.call(new Operation.PutReserved(channel, probe, "probe".getBytes(UTF_8)));
    assertThat(listNewValues()).containsExactly("alts", "offer", "probe", "transaction");
  }

  @Test
  void waitingAltsPutsGetRoomTogetherAndKeepTheirOrderThroughAFailover() {
    long first = parkAltsPutOnFullChannel(2);
    long second = parkAltsPut();
    worker.demand(channel, 4);
    assertThat(producer.results).containsKeys(first, second);
    putReservedValue(second, "second");
    fixture.checkReplicas();
    fixture.failOver(0);
    producer.reconnect();
    worker.reconnect();
    putReservedValue(first, "first");
    assertThat(listNewValues()).containsExactly("first", "second");
  }

  @Test
  void clauseThatLosesReleasesThePollsAndPutsBehindIt() {
    long reservation = parkAltsPutOnFullChannel(1);
    putValue("later");
    worker.call(new Operation.Poll(channel));
    long poll = worker.send(new Operation.OrderedPoll(channel, true));
    producer.call(new Operation.CancelReservation(channel, reservation));
    assertThat(worker.results.get(poll)).isInstanceOf(Result.Taken.class);
  }

  @Test
  void clauseOfAFailedClientDelaysOthersOnlyUntilItsTakerExpires() {
    parkAltsPutOnFullChannel(1);
    worker.demand(channel, 2);
    producer.connection.close();
    worker.put(channel, "later");
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(listNewValues()).containsExactly("later");
  }

  /** The poll may hold the lock of the call whose put clause has the reservation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pollThatAnswersANoticeDoesNotWaitForAnAltsPut(boolean isNoticeUsedByAnotherPoll) {
    parkAltsPutOnFullChannel(1);
    assertThat(producer.call(new Operation.AwaitNotice(channel)))
        .isInstanceOf(Result.Notified.class);
    (isNoticeUsedByAnotherPoll ? producer : worker).call(new Operation.Poll(channel));
    long poll = producer.send(new Operation.Poll(channel));
    fixture.settle();
    assertThat(producer.results.get(poll)).isEqualTo(WOULD_BLOCK);
  }
}
