package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelBuffer.Kind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A put completes only with room or a taker, and in its turn. */
class PutAdmissionTest {
  private static final Result DONE = new Result.Done();
  private static final Result WOULD_BLOCK = new Result.WouldBlock();

  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("tasks", 0);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void createChannel(Kind kind, int size) {
    producer.call(new Operation.CreateChannel(channel, new ChannelBuffer(kind, size)));
  }

  private long putInTransaction(String... values) {
    long sequence =
        producer.transact(
            List.of(),
            List.of(),
            List.of(channel),
            run -> {
              List.of(values).forEach(value -> run.put(channel, value));
              return "committed";
            });
    fixture.advanceTime(Duration.ofSeconds(1));
    return sequence;
  }

  private List<String> takeValues(int count) {
    for (int index = 0; index < count; index++) {
      worker.demand(channel, 1);
    }
    return worker.getDeliveredValues();
  }

  private void createDueValue() {
    producer.put(channel, "due");
    takeValues(1);
    worker.call(new Operation.DelayedNack(worker.deliveries.remove(0).id(), 10));
    fixture.advanceTime(Duration.ofMillis(100));
  }

  private long offerValue() {
    long sequence = producer.send(new Operation.Offer(channel, new byte[] {1}));
    fixture.settle();
    fixture.checkReplicas();
    return sequence;
  }

  @Test
  void transactionWaitsForEarlierPutsAndForRoom() {
    createChannel(Kind.FIXED, 1);
    List.of("1", "2", "3").forEach(value -> producer.put(channel, value));
    long transaction = putInTransaction("4");
    assertThat(takeValues(2)).containsExactly("1", "2");
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(producer.results).doesNotContainKey(transaction);
    assertThat(takeValues(2)).endsWith("3", "4");
  }

  @Test
  void transactionDoesNotOvertakePutsBehindAnOverfilledBuffer() {
    createChannel(Kind.FIXED, 4);
    putInTransaction("1", "2", "3", "4", "5", "6", "7");
    producer.put(channel, "8");
    putInTransaction("9");
    assertThat(takeValues(9)).hasSize(9).isSorted();
  }

  @Test
  void takeOfADueValueCompletesNoPut() {
    createChannel(Kind.UNBUFFERED, 0);
    createDueValue();
    long put = producer.put(channel, "new");
    assertThat(takeValues(1)).containsExactly("due");
    assertThat(producer.results).doesNotContainKey(put);
    assertThat(takeValues(1)).containsExactly("due", "new");
  }

  @Test
  void takeOfADueValueDoesNotOverfillTheBuffer() {
    createChannel(Kind.FIXED, 1);
    createDueValue();
    producer.put(channel, "buffered");
    long put = producer.put(channel, "parked");
    assertThat(takeValues(1)).containsExactly("due");
    assertThat(producer.results).doesNotContainKey(put);
  }

  @Test
  void noticeOfADueValueGivesNoRoom() {
    createChannel(Kind.UNBUFFERED, 0);
    createDueValue();
    worker.call(new Operation.AwaitNotice(channel));
    assertThat(producer.results.get(offerValue())).isEqualTo(WOULD_BLOCK);
  }

  @Test
  void offerSucceedsWhenAnAltsTakePollsItsValue() {
    createChannel(Kind.UNBUFFERED, 0);
    worker.send(new Operation.AwaitNotice(channel));
    long offer = offerValue();
    assertThat(producer.results.get(offerValue())).isEqualTo(WOULD_BLOCK);
    assertThat(worker.call(new Operation.Poll(channel))).isInstanceOf(Result.Taken.class);
    assertThat(producer.results.get(offer)).isEqualTo(DONE);
  }

  @Test
  void offerFailsIfTheAltsTakeHasLost() {
    createChannel(Kind.UNBUFFERED, 0);
    worker.send(new Operation.AwaitNotice(channel));
    long offer = offerValue();
    worker.call(new Operation.ReduceNotices(channel, Integer.MAX_VALUE));
    assertThat(producer.results.get(offer)).isEqualTo(WOULD_BLOCK);
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(WOULD_BLOCK);
  }

  @Test
  void offerFailsIfTheClientOfTheAltsTakeIsDead() {
    createChannel(Kind.UNBUFFERED, 0);
    worker.send(new Operation.AwaitNotice(channel));
    worker.connection.close();
    long offer = offerValue();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(producer.results.get(offer)).isEqualTo(WOULD_BLOCK);
  }

  @ParameterizedTest
  @CsvSource({"DROPPING,c", "SLIDING,d"})
  void bufferKeepsOneMoreValueForEachWaitingAltsTake(Kind kind, String lastValue) {
    createChannel(kind, 1);
    IntStream.range(0, 3).forEach(index -> worker.send(new Operation.AwaitNotice(channel)));
    List.of("a", "b", "c", "d").forEach(value -> producer.put(channel, value));
    fixture.checkReplicas();
    for (String expected : List.of("a", "b")) {
      assertThat(worker.call(new Operation.Poll(channel)))
          .isInstanceOfSatisfying(
              Result.Taken.class,
              taken -> assertThat(taken.delivery().value()).asString().isEqualTo(expected));
    }
    worker.call(new Operation.ReduceNotices(channel, Integer.MAX_VALUE));
    assertThat(takeValues(2)).containsExactly(lastValue);
  }

  @Test
  void overtakenCloseRefusesTheLaterPutsOfItsSession() {
    createChannel(Kind.FIXED, 4);
    producer.call(new Operation.StartClose(channel));
    producer.call(new Operation.StartClose(channel));
    worker.call(new Operation.CloseChannel(channel));
    Operation put = new Operation.Put(channel, new byte[1]);
    assertThat(producer.call(put)).isEqualTo(DONE);
    producer.call(new Operation.CloseChannel(channel));
    assertThat(producer.call(put)).isEqualTo(new Result.Closed());
  }

  @Test
  void unfinishedCloseUsesNoRoom() {
    createChannel(Kind.UNBUFFERED, 0);

    producer.send(new Operation.StartClose(channel));
    long put = producer.send(new Operation.Put(channel, new byte[1]));
    fixture.settle();
    fixture.checkReplicas();
    worker.demand(channel, 1);
    fixture.settle();
    assertThat(producer.results.get(put)).isEqualTo(DONE);
  }

  @Test
  void closedChannelWaitsForTheEarlierPutsOfItsCloserUntilThatFails() {
    createChannel(Kind.FIXED, 1);
    assertThat(producer.call(new Operation.StartClose(channel))).isEqualTo(DONE);
    fixture.checkReplicas();
    assertThat(worker.call(new Operation.Put(channel, new byte[1]))).isEqualTo(new Result.Closed());
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(WOULD_BLOCK);
    producer.put(channel, "earlier");
    assertThat(takeValues(1)).containsExactly("earlier");
    producer.connection.close();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(new Result.Closed());
  }
}
