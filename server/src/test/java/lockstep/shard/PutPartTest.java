package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.cluster.Shortage;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The outputs of one transducer step that need several requests. */
class PutPartTest {
  private static final Result DONE = new Result.Done();
  private static final Result CLOSED = new Result.Closed();
  private static final List<String> OUTPUTS = List.of("a", "b", "c");

  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("tasks", 0);

  @AfterEach
  void checkReplicas() {
    fixture.checkReplicas();
  }

  private void createChannel(ChannelBuffer.Kind kind, int size) {
    worker.call(new Operation.CreateChannel(channel, new ChannelBuffer(kind, size)));
  }

  private Result putPart(int index) {
    List<byte[]> values = List.of(OUTPUTS.get(index).getBytes(UTF_8));
    boolean isLast = index == OUTPUTS.size() - 1;
    Result result =
        producer.call(
            new Operation.PutPart(channel, values, 0, index > 0, false, 0, 1, index, isLast));
    fixture.checkReplicas();
    return result;
  }

  @ParameterizedTest
  @CsvSource({"FIXED,1", "FIXED,8", "UNBUFFERED,0", "SLIDING,3", "DROPPING,3"})
  void partsOfAPutWithRoomStayAdjacent(ChannelBuffer.Kind kind, int size) {
    createChannel(kind, size);
    worker.demand(channel, 10);
    putPart(0);
    worker.put(channel, "other");
    putPart(1);
    producer.put(channel, "own");
    assertThat(putPart(2)).isEqualTo(DONE);
    assertThat(worker.getDeliveredValues()).containsExactly("other", "own", "a", "b", "c");
  }

  @Test
  void firstPartKeepsItsRoomAcrossAFailover() {
    createChannel(ChannelBuffer.Kind.FIXED, 1);
    putPart(0);
    fixture.failOver(0);
    producer.reconnect();
    worker.reconnect();
    assertThat(producer.call(new Operation.Put(channel, "own".getBytes(UTF_8)))).isNull();
    putPart(1);
    assertThat(putPart(2)).isEqualTo(DONE);
    worker.demand(channel, 10);
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b", "c", "own");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void closeBetweenThePartsKeepsAllOfThem(int bufferSize) {
    createChannel(ChannelBuffer.Kind.FIXED, bufferSize);
    worker.put(channel, "buffered");
    putPart(0);
    assertThat(worker.call(new Operation.CloseChannel(channel))).isEqualTo(DONE);
    putPart(1);
    worker.demand(channel, 10);
    long sequence = worker.send(new Operation.Poll(channel));
    fixture.settle();
    if (bufferSize == 1) {
      // The first part had parked, so the poll waits until the last one is overdue.
      fixture.advanceTime(Duration.ofSeconds(4));
    }
    assertThat(worker.results.get(sequence)).isEqualTo(new Result.WouldBlock());
    assertThat(putPart(2)).isEqualTo(DONE);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "a", "b", "c");
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(CLOSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void putWhoseReservationHasExpiredSucceedsOnlyOnAnOpenChannel(boolean isClosed) {
    createChannel(ChannelBuffer.Kind.FIXED, 1);
    putPart(0);
    producer.connection.close();
    fixture.advanceTime(Duration.ofSeconds(1));
    if (isClosed) {
      worker.call(new Operation.CloseChannel(channel));
      assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(CLOSED);
    }
    producer.reconnect();
    putPart(1);
    assertThat(putPart(2)).isEqualTo(isClosed ? CLOSED : DONE);
    worker.demand(channel, 10);
    assertThat(worker.getDeliveredValues()).isEqualTo(isClosed ? List.of() : OUTPUTS);
  }

  @Test
  void recreatedChannelGetsNoPart() {
    createChannel(ChannelBuffer.Kind.FIXED, 8);
    putPart(0);
    worker.call(new Operation.DeleteChannel(channel));
    createChannel(ChannelBuffer.Kind.FIXED, 8);
    assertThat(List.of(putPart(1), putPart(2))).containsOnly(CLOSED);
    worker.demand(channel, 10);
    assertThat(worker.deliveries).isEmpty();
  }

  @Test
  void closedSessionLeavesNoPartAndNoReservation() {
    createChannel(ChannelBuffer.Kind.FIXED, 1);
    putPart(0);
    producer.sendMessage(new ClientMessage.CloseSession(0));
    assertThat(worker.call(new Operation.Offer(channel, "other".getBytes(UTF_8)))).isEqualTo(DONE);
    worker.demand(channel, 10);
    assertThat(worker.getDeliveredValues()).containsExactly("other");
  }

  /** Parks the first part and then another put, and makes room for the part. */
  private void admitParkedPart() {
    createChannel(ChannelBuffer.Kind.FIXED, 1);
    worker.put(channel, "buffered");
    assertThat(putPart(0)).isNull();
    assertThat(worker.call(new Operation.Put(channel, "later".getBytes(UTF_8)))).isNull();
    worker.demand(channel, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterPutFollowsAPutThatHadParked(boolean failsOver) {
    admitParkedPart();
    if (failsOver) {
      fixture.failOver(0);
      producer.reconnect();
      worker.reconnect();
    }
    worker.demand(channel, 10);
    putPart(1);
    putPart(2);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "a", "b", "c", "later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pollWaitsForTheLastPartOfAPutThatHadParked(boolean isClosed) {
    admitParkedPart();
    if (isClosed) {
      worker.call(new Operation.CloseChannel(channel));
    }
    long sequence = worker.send(new Operation.Poll(channel));
    putPart(1);
    putPart(2);
    assertTookFirstOutput(sequence);
  }

  private void assertTookFirstOutput(long sequence) {
    assertThat(worker.results.get(sequence))
        .isInstanceOfSatisfying(
            Result.Taken.class,
            taken -> assertThat(taken.delivery().value()).asString(UTF_8).isEqualTo("a"));
  }

  @Test
  void pollWaitsForASlowLastPart() {
    admitParkedPart();
    long sequence = worker.send(new Operation.Poll(channel));
    putPart(1);
    fixture.advanceTime(Duration.ofMillis(1500));
    putPart(2);
    assertTookFirstOutput(sequence);
  }

  @Test
  @ExpectedToFail(
      value = "poll! misses a waiting step over 4 MiB whose next part takes more than 3 s",
      withExceptions = AssertionError.class)
  void pollWaitsForAnOverduePart() {
    admitParkedPart();
    long sequence = worker.send(new Operation.Poll(channel));
    putPart(1);
    fixture.advanceTime(Duration.ofSeconds(4));
    putPart(2);
    assertTookFirstOutput(sequence);
  }

  @Test
  void overduePartBlocksNoPutAndSurvivesAClose() {
    admitParkedPart();
    worker.demand(channel, 10);
    fixture.advanceTime(Duration.ofSeconds(4));
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "later");
    worker.call(new Operation.CloseChannel(channel));
    putPart(1);
    assertThat(putPart(2)).isEqualTo(DONE);
    assertThat(worker.getDeliveredValues()).endsWith("a", "b", "c");
  }

  @Test
  void overduePartLeavesItsTakerToThePutsThatFillTheRequestWindow() {
    createChannel(ChannelBuffer.Kind.UNBUFFERED, 0);
    worker.demand(channel, 1);
    putPart(0);
    assertThat(producer.call(new Operation.Put(channel, "own".getBytes(UTF_8)))).isNull();
    fixture.advanceTime(Duration.ofSeconds(4));
    assertThat(worker.getDeliveredValues()).containsExactly("own");
  }

  @Test
  void takersCanFreeThePartsOfADeadProducerOnlyDuringAShortage() {
    createChannel(ChannelBuffer.Kind.FIXED, 8);
    worker.demand(channel, 10);
    putPart(0);
    producer.connection.close();
    fixture.advanceTime(Duration.ofSeconds(4));
    assertThat(worker.deliveries).isEmpty();
    fixture.shortages.put(0, new Shortage(0, Shortage.Resource.HEAP, false));
    fixture.advanceTime(Duration.ofMillis(500));
    assertThat(worker.getDeliveredValues()).containsExactly("a");
  }

  private void refuseSecondPart() {
    createChannel(ChannelBuffer.Kind.FIXED, 8);
    putPart(0);
    fixture.shortages.put(0, new Shortage(0, Shortage.Resource.HEAP, true));
    putPart(1);
    worker.demand(channel, 10);
    fixture.shortages.clear();
  }

  @Test
  void takersCanFreeThePartsDuringAShortage() {
    refuseSecondPart();
    assertThat(worker.getDeliveredValues()).containsExactly("a");
    putPart(1);
    putPart(2);
    assertThat(worker.getDeliveredValues()).isEqualTo(OUTPUTS);
  }

  @Test
  void partsStayAdjacentAcrossAShortage() {
    refuseSecondPart();
    worker.put(channel, "other");
    putPart(1);
    putPart(2);
    assertThat(worker.getDeliveredValues()).containsSequence(OUTPUTS);
  }

  @Test
  void partsStayAdjacentIfNoTakerArrivesDuringALongShortage() {
    createChannel(ChannelBuffer.Kind.FIXED, 8);
    putPart(0);
    fixture.shortages.put(0, new Shortage(0, Shortage.Resource.HEAP, true));
    assertThat(putPart(1).isRefusal()).isTrue();
    fixture.advanceTime(Duration.ofSeconds(4));
    fixture.shortages.clear();
    worker.put(channel, "other");
    fixture.advanceTime(Duration.ofMillis(500));
    putPart(1);
    putPart(2);
    worker.demand(channel, 10);
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b", "c", "other");
  }

  @Test
  void putThatWaitsForTheLastPartDoesNotGetItRefused() {
    refuseSecondPart();
    fixture.shortages.put(0, new Shortage(0, Shortage.Resource.HEAP, false));
    worker.put(channel, "other");
    assertThat(List.of(putPart(1), putPart(2))).containsOnly(DONE);
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b", "c", "other");
  }

  @Test
  void overduePartBlocksNoPutAfterAFlush() {
    refuseSecondPart();
    fixture.shortages.put(0, new Shortage(0, Shortage.Resource.HEAP, true));
    worker.put(channel, "other");
    fixture.advanceTime(Duration.ofSeconds(4));
    assertThat(worker.getDeliveredValues()).containsExactly("a", "other");
  }

  @Test
  @ExpectedToFail(
      value = "in a shortage, a put that needs no room can land among outputs that exceed 4 MiB",
      withExceptions = AssertionError.class)
  void partsStayAdjacentAcrossAShortageInASlidingBuffer() {
    createChannel(ChannelBuffer.Kind.SLIDING, 8);
    partsStayAdjacentAcrossAShortage();
  }
}
